"""A driver without a pooled connection to a paused gateway waits 60 s there, and then does not
retry.

docs/bolt.md promises that a driver leaves a paused gateway after 5 s. The driver has its default
settings and a routing table with three gateways; one that it has not used yet gets SIGSTOP.
--control first runs enough queries to have a pooled connection to each gateway.
"""

import signal
import time

from support import Cluster, HarnessError, import_driver, run_script

neo4j = import_driver()


def run_query(driver):
    """Returns the port of the gateway that answered."""
    query = neo4j.Query("RETURN 1", timeout=0.05)
    return driver.execute_query(query, database_="neo4j").summary.server.address.port


def check_bug(binary, is_control):
    with Cluster(binary, gateway_count=3) as cluster:
        driver = neo4j.GraphDatabase.driver(f"neo4j://{cluster.get_bolt_address('g0')}")
        used_ports = {run_query(driver) for _ in range(60 if is_control else 1)}
        if is_control and len(used_ports) < 3:
            raise HarnessError("60 queries did not reach all three gateways")
        paused_gateway = "g2" if cluster.bolt_ports["g1"] in used_ports else "g1"
        cluster.processes[paused_gateway].send_signal(signal.SIGSTOP)
        longest_s, outcome = 0, "ok"
        for _ in range(60):
            start_time = time.monotonic()
            try:
                run_query(driver)
            except (neo4j.exceptions.Neo4jError, neo4j.exceptions.DriverError) as error:
                outcome = repr(error)
            longest_s = max(longest_s, time.monotonic() - start_time)
        return (
            longest_s > 15,
            f"the slowest of 60 queries took {longest_s:.1f} s; outcome: {outcome}",
        )


run_script(check_bug, __doc__)
