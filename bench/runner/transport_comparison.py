"""Compares transport settings on one loaded cluster. See scripts/bench-transport."""

import argparse
import os
import re
import subprocess
import sys

from runner.benchmark import Benchmark, open_cluster
from runner.cluster import LocalCluster, create_directory
from runner.options import parse_options
from runner.system import run_main

# Only gateways use these, so the other nodes keep running when they change.
GATEWAY_SETTINGS = {"batched_write_spacing_us", "max_batch_delay_us", "batch_utilization_percent"}
PEER_SECURITY = {"cluster_secret_file": "cluster.secret"}
SECURITY_FILES = {
    "off": {},
    "peers": PEER_SECURITY,
    "all": PEER_SECURITY
    | {
        "token_file": "tokens",
        "certificate_file": "gateway.crt",
        "private_key_file": "gateway.key",
    },
}


class ConfigurableCluster(LocalCluster):
    """A local cluster that restarts with other settings, or with TLS and tokens."""

    def __init__(self, program, directory, cpu_list):
        super().__init__(program, directory / "cluster", cpu_list)
        self.credentials = directory / "credentials"
        subprocess.run(
            [self.program, "config", "generate", "--hosts", "/dev/stdin", "--replicas", "1"]
            + ["--out", self.credentials],
            input=b"127.0.0.1",
            capture_output=True,
            check=True,
        )
        self.export_credentials(self.credentials / "clients")
        self.ca_file = None
        self.variant = {}
        self.initial_config = (self.directory / "cluster.toml").read_text()
        self.urls = self.get_urls("http")

    def get_urls(self, protocol):
        urls = super().get_urls(protocol)
        return [url.replace("http:", "https:") for url in urls] if self.ca_file else urls

    def apply_variant(self, variant):
        changed_names = {name for name, _ in set(variant.items()) ^ set(self.variant.items())}
        self.variant = variant
        command = [self.program, "cluster", "stop", "--dir", self.directory]
        if changed_names <= GATEWAY_SETTINGS:
            command += ["--node", *(node["id"] for node in self.get_nodes() if "http" in node)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

        files = SECURITY_FILES[variant.get("tls", "off")]
        lines = [f'{key} = "{self.credentials}/nodes/{name}"\n' for key, name in files.items()]
        config = self.initial_config.replace("[security]\n", "[security]\n" + "".join(lines))
        (self.directory / "cluster.toml").write_text(config)
        self.ca_file = os.environ["EPOCHGRAPH_CA_FILE"] if "certificate_file" in files else None
        self.start_nodes(*(f"--set={name}={variant[name]}" for name in variant if name != "tls"))


def parse_variant(text):
    if not re.fullmatch(r"(tls=(off|peers|all)(,|$)|(?!tls=)\w+=\w+(,|$))+", text):
        raise argparse.ArgumentTypeError("expected NAME=VALUE[,NAME=VALUE...]")
    return dict(assignment.split("=") for assignment in text.rstrip(",").split(","))


def main():
    parser = argparse.ArgumentParser(
        prog="scripts/bench-transport",
        description="Runs the benchmark once per variant, in turn, without checking answers.",
        epilog="Other options are those of scripts/bench.",
        allow_abbrev=False,
    )
    parser.add_argument(
        "--variants",
        nargs="+",
        type=parse_variant,
        required=True,
        metavar="NAME=VALUE,...",
        help="settings, or tls=off, tls=peers or tls=all (also clients, with tokens)",
    )
    parser.add_argument("--repeats", type=int, default=3)
    own_options, sys.argv[1:] = parser.parse_known_args()
    options = parse_options(["--development-cluster", *sys.argv[1:]])
    with create_directory() as directory:
        open_cluster(options, directory)
        cluster = ConfigurableCluster(options.server, directory, options.cluster_cpus)
        benchmark = Benchmark(options, cluster, directory)
        benchmark.load_graph()
        for variant in own_options.variants * own_options.repeats:
            cluster.apply_variant(variant)
            for run in benchmark.perform_runs():
                print(
                    ",".join(map("=".join, variant.items())),
                    f"{run['queries_per_second']:.0f}/s",
                    f"p50 {run['query_p50_ms']} p99 {run['query_p99_ms']} ms; cores:",
                    *(f"{role} {cores:.2f}" for role, cores in sorted(run["cpu_cores"].items())),
                    flush=True,
                )


if __name__ == "__main__":
    run_main(main)
