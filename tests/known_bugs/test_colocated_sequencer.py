"""An open bug of nodes that have both the sequencer and the storage role."""

import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness.client import Client, wait_until
from harness.cluster import BINARY, reserve_port_range, run_command

LIMIT_BYTES, BATCH_SIZE, SLOW_EVENT_COUNT, EVENT_COUNT = 512 << 20, 30_000, 1_400_000, 3_200_000
LABEL = {"id": "int", "props": {"note": "string", "score": "int"}, "index": ["score"]}
CONFIG_HEADER = """version = 1
[cluster]
id = "8809f9f71b2554aa"
id_hash_key = "9c1f6da0342b1031806c7b0bf04ba1d0"
placement = [["n1", "n2", "n3"], ["n1", "n2", "n3"], ["n1", "n2", "n3"], ["n1", "n2", "n3"]]
[security]
[settings]
retention_ms = 1000
"""


def format_node(number: int, base_port: int) -> str:
    roles = 'roles = ["sequencer", "storage"]'
    if number == 4:
        roles = f'roles = ["gateway"]\nhttp = "127.0.0.1:{base_port}"'
        roles += f'\nbolt = "127.0.0.1:{base_port + 5}"'
    return (
        f'[[nodes]]\nid = "n{number}"\nnumber = {number}\n{roles}\n'
        f'address = "127.0.0.1:{base_port + number}"\nfailure_domain = "n{number}"\n'
    )


def format_body(first_seq: int) -> str:
    return "".join(
        f'{{"seq":{seq},"op":"upsert_node","label":"A","id":{seq},'
        f'"props":{{"note":"{seq:0200}","score":{seq}}}}}\n'
        for seq in range(first_seq, first_seq + BATCH_SIZE)
    )


@pytest.mark.xfail(strict=False, reason="CRASH-52")
def test_node_that_alone_is_short_of_memory_keeps_running(tmp_path: Path) -> None:
    base_port, port_lock = reserve_port_range()
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(CONFIG_HEADER + "".join(format_node(n, base_port) for n in range(1, 5)))
    with port_lock, ExitStack() as stack:
        processes = []
        for number in range(1, 5):
            flags = ["--config", config_path, "--id", f"n{number}"]
            flags += ["--data-dir", tmp_path / f"n{number}"]
            if number < 4:
                run_command("init", *flags)
            prefix = ["prlimit", f"--data={LIMIT_BYTES}", "--core=0"] if number == 1 else []
            command = [*prefix, BINARY, "node", *flags]
            processes.append(
                stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            )
            stack.callback(processes[-1].kill)
        client = Client(f"127.0.0.1:{base_port}")
        wait_until(lambda: client.get_status()["leader"], "leader")
        client.put_schema({"nodes": {"A": LABEL}, "edges": {}})
        for seq in range(1, EVENT_COUNT, BATCH_SIZE):
            # The graph fills the memory while the log is short, and a burst follows.
            time.sleep(0.2 if seq < SLOW_EVENT_COUNT else 0)
            reply = client.send_request("POST", "/v1/streams/load/events", format_body(seq))
            assert processes[0].poll() is None
            reply.get_success_body()
