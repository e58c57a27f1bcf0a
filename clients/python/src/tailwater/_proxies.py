"""Selects the forward proxy of an endpoint from the environment."""

import ipaddress
import os
import urllib.request
from contextlib import suppress

from yarl import URL


def matches_exclusion(url: URL, exclusion: str) -> bool:
    """Accepts each form of a `NO_PROXY` entry that curl, Go, requests or httpx accepts."""
    host = (url.raw_host or "").rstrip(".")
    scheme, _, exclusion = exclusion.lower().rstrip("/").rpartition("://")
    if scheme not in ("", "all", url.scheme):
        return False
    # An IPv6 address with a port has brackets.
    if exclusion.count(":") == 1 or "]:" in exclusion:
        exclusion, _, port = exclusion.rpartition(":")
        if port != str(url.port):
            return False
    with suppress(ValueError):
        network = ipaddress.ip_network(exclusion.replace("[", "").replace("]", ""), strict=False)
        return ipaddress.ip_address(host) in network
    return exclusion == "*" or f".{host}".endswith("." + exclusion.lstrip("*").strip("."))


class ProxySettings:
    """aiohttp's `trust_env` would use a thread for each request, and ignores address ranges."""

    def __init__(self) -> None:
        self._proxies = urllib.request.getproxies()
        # Programs disagree on which spelling wins, so an entry of either one applies.
        exclusions = ",".join(os.environ.get(name, "") for name in ("no_proxy", "NO_PROXY"))
        self._exclusions = exclusions.replace(",", " ").split()
        self._proxies_by_endpoint: dict[str, URL | None] = {}

    def select_proxy(self, base_url: str) -> URL | None:
        if base_url not in self._proxies_by_endpoint:
            self._proxies_by_endpoint[base_url] = self._find_proxy(URL(base_url))
        return self._proxies_by_endpoint[base_url]

    def _find_proxy(self, url: URL) -> URL | None:
        address = self._proxies.get(url.scheme) or self._proxies.get("all")
        if not address or any(matches_exclusion(url, exclusion) for exclusion in self._exclusions):
            return None
        # On macOS and Windows, the system's settings have further exclusions.
        if urllib.request.proxy_bypass(f"{url.host}:{url.port}"):
            return None
        proxy = URL(address if "://" in address else f"http://{address}")
        if proxy.scheme not in ("http", "https"):
            raise ValueError(
                f"the proxy for {url} has the unsupported scheme {proxy.scheme!r}; "
                "add that host to NO_PROXY, or pass an http_client"
            )
        return proxy
