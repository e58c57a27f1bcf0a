"""Cuts the links between nodes with nftables. It needs root, and a network namespace of its own."""

import socket
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

FIRST_GROUP_ID = 50_000
"""A node runs with this plus its ID as its Unix group, which identifies the connections that it opens."""
MAX_EMPTY_PACKET_BYTES = 80
"""Acknowledgements and handshakes pass, so that a connection still carries the opposite direction."""
DATA_PACKETS = f"ip length > {MAX_EMPTY_PACKET_BYTES}"
ALL_PACKETS = ""
SOME_PACKETS = "numgen random mod 100 < 30"


def run_nft(commands: Iterable[str]) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)


def create_link_filter() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("--cuts needs a network namespace whose only interface is lo")
    run_nft(
        [
            "add table ip promises",
            "add chain ip promises dialers { type filter hook output priority 0; }",
            "add chain ip promises cuts { type filter hook input priority 0; }",
        ]
    )


def mark_connections(node: int) -> list[str]:
    """Returns the prefix of the node's command."""
    group_id = FIRST_GROUP_ID + node
    run_nft([f"add rule ip promises dialers ct direction original meta skgid {group_id} ct mark set {node}"])
    return ["setpriv", f"--regid={group_id}", "--clear-groups"]


@contextmanager
def cut_links(links: Iterable[tuple[int, int]], peer_ports: dict[int, str], packets: str) -> Iterator[None]:
    """Drops `packets` from the first node of each link to the second, whichever has opened the connection."""
    run_nft(
        f"add rule ip promises cuts {connection} {packets} drop"
        for sender, receiver in links
        for connection in (
            f"ct mark {sender} tcp dport {peer_ports[receiver]}",
            f"ct mark {receiver} tcp sport {peer_ports[sender]}",
        )
    )
    yield
    run_nft(["flush chain ip promises cuts"])
