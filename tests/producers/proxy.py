"""An HTTP proxy that drops, delays, repeats and refuses requests. It tells clients apart by their tokens."""

import asyncio
import json
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import aiohttp
from aiohttp import web

FAULT_PROBABILITY = 0.2
MAX_DELAY_SECONDS = 0.05
# The status and the error code of each refusal. A proxy's own refusal has no code.
REFUSALS = {
    "no leader": (503, "no_leader"),
    "gateway timeout": (504, None),
    "expired token": (401, "token_expired"),
    "forbidden": (403, None),
}
# A client that retries for long enough survives these.
TRANSIENT_FAULTS = ["drop request", "drop response", "delay", "repeat", "no leader", "gateway timeout"]


@dataclass(frozen=True)
class RecordedRequest:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes


@dataclass
class Outage:
    """From its next append on, every write of one client gets `fault`, and is kept instead of forwarded."""

    fault: str
    has_append: asyncio.Event = field(default_factory=asyncio.Event)
    request_count: int = 0


class FaultProxy:
    def __init__(
        self, session: aiohttp.ClientSession, endpoints: list[str], seed: int, counts: Counter[str]
    ) -> None:
        self.outages: dict[str, Outage] = {}
        self.fault_probability = FAULT_PROBABILITY
        self.is_offline = False
        """Refuses every request, and cuts each event stream at its next bytes."""
        self.absence_count = 0
        """The number of forwarded answers that show no stream."""
        self._session, self._endpoints, self._counts = session, endpoints, counts
        self._random = random.Random(seed)
        self._kept_requests: dict[str, list[RecordedRequest]] = defaultdict(list)

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        recorded = RecordedRequest(
            request.method, request.raw_path, dict(request.headers), await request.read()
        )
        if self.is_offline:
            return build_refusal(*REFUSALS["no leader"])
        is_faulty = self._random.random() < self.fault_probability
        fault = self._random.choice(TRANSIENT_FAULTS) if is_faulty else "none"
        if request.method == "POST":
            if (outage := self.outages.get(token)) and (recorded.body or outage.has_append.is_set()):
                fault = outage.fault
                outage.has_append.set()
                outage.request_count += 1
            if fault not in ("none", "delay"):
                self._kept_requests[token].append(recorded)
        self._counts[f"fault: {fault}"] += 1
        if fault in REFUSALS:
            return build_refusal(*REFUSALS[fault])
        if fault == "stall":
            await asyncio.Future()
        if fault == "delay":
            await asyncio.sleep(self._random.uniform(0, MAX_DELAY_SECONDS))
        if request.query.get("live") == "sse" and fault != "drop request":
            return await self._forward_events(request, recorded.body, fault)
        response = (
            web.Response() if fault == "drop request" else await self._forward_request(recorded, "current")
        )
        if fault in ("drop request", "drop response") and request.transport:
            request.transport.abort()
        return response

    async def deliver_kept_requests(self, token: str, probability: float = 1) -> None:
        """Sends each kept request of a client with `probability`, in their order. They stay kept."""
        for request in list(self._kept_requests[token]):
            if self._random.random() < probability:
                await self._forward_request(request, "late")

    async def _forward_events(self, request: web.BaseRequest, body: bytes, fault: str) -> web.StreamResponse:
        url = self._endpoints[0] + request.raw_path
        async with self._session.request(request.method, url, data=body or None) as node_response:
            response = web.StreamResponse(status=node_response.status, headers=copy_headers(node_response))
            await response.prepare(request)
            async for data in node_response.content.iter_any():
                self.absence_count += b"stream_not_found" in data
                if request.transport and (self.is_offline or fault == "drop response"):
                    await response.write(data[: self._random.randrange(len(data))])
                    request.transport.close()
                    break
                await response.write(data)
        return response

    async def _forward_request(self, request: RecordedRequest, kind: str) -> web.Response:
        url = self._random.choice(self._endpoints) + request.target
        async with self._session.request(
            request.method, url, headers=request.headers, data=request.body
        ) as response:
            body = await response.read()
        self.absence_count += response.status == 404 and request.target.startswith("/v1/stream/")
        self._counts[f"{kind} attempt excluded"] += body.count(b"stale_barrier_index")
        return web.Response(status=response.status, headers=copy_headers(response), body=body)


def copy_headers(response: aiohttp.ClientResponse) -> dict[str, str]:
    framing_names = ("content-length", "transfer-encoding")
    return {name: value for name, value in response.headers.items() if name.lower() not in framing_names}


def build_refusal(status: int, code: str | None) -> web.Response:
    if code is None:
        return web.Response(status=status)
    headers = {"Content-Type": "application/problem+json", "Stream-Error-Code": code}
    return web.Response(
        status=status, headers=headers, body=json.dumps({"code": code, "detail": "injected"}).encode()
    )
