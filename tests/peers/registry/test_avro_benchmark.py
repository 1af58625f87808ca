"""scripts/bench with Avro messages, while the consumer, a broker and the registry are killed."""

from pathlib import Path

from harness.benchmark import run_benchmark


def test_every_event_arrives_once_and_every_answer_is_right(tmp_path: Path) -> None:
    """The driver waits for its last event, so no assertion depends on the time of recovery."""
    report = run_benchmark(
        *(tmp_path, "--profile", "checkout", "--flagged-accounts", 100, "--scale", 0.001),
        *("--kafka", "--kafka-format", "avro", "--seconds", 5, "--query-rate", 20),
        *("--fault", "kill-consumer+broker+registry", "--fault-at", 2, "--fault-seconds", 1),
        "--driver-args=--timeout-ms 20000 --max-staleness-ms 0 --connections 8",
    )
    assert report["position_error"] == 0
    assert report["checked_answers"] > report["wrong_answers"] == 0
