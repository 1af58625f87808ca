"""Replaces `kubectl port-forward`, which needs a kubelet."""

import contextlib
import select
import shutil
import socket
import socketserver
import threading
from pathlib import Path
from typing import Callable, Iterator

KUBECTL_WRAPPER = """#!/bin/sh
[ "$3 $4 $5" = "port-forward service/graph-admin :http" ] || exec {kubectl} "$@"
echo "Forwarding from 127.0.0.1:{port} -> 7474"
exec sleep 60
"""


@contextlib.contextmanager
def forward_admin_service(
    directory: Path, get_target: Callable[[], tuple[str, int]]
) -> Iterator[None]:
    """Writes a `kubectl` to `directory` whose forwarded port leads to `get_target()`."""

    class ForwardingHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(get_target()) as target:
                peers = {self.request: target, target: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ForwardingHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            directory.mkdir()
            values = {"kubectl": shutil.which("kubectl"), "port": server.server_address[1]}
            (directory / "kubectl").write_text(KUBECTL_WRAPPER.format(**values))
            (directory / "kubectl").chmod(0o755)
            yield
        finally:
            server.shutdown()
