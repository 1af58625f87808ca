"""The benchmark's report as text."""


def format_number(value):
    if value is None:
        return "-"
    if isinstance(value, str):
        return value
    if isinstance(value, int) or abs(value) >= 100:
        return f"{value:,.0f}"
    return f"{value:.1f}" if abs(value) >= 10 else f"{value:.2f}"


def format_percent(ratio):
    return "-" if ratio is None else f"{100 * ratio:.3g}%"


def format_table(header, rows):
    """Aligns the first column to the left and the others to the right."""
    cells = [header] + [[format_number(value) for value in row] for row in rows]
    widths = [max(len(row[column]) for row in cells) for column in range(len(header))]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]).rstrip()
        for row in cells
    )


def get_percentiles(figures, prefix):
    return [figures[f"{prefix}_{name}_ms"] for name in ("p50", "p99", "p999", "max")]


def format_latencies(report):
    rows = [
        [name, figures["queries_per_second"], *get_percentiles(figures, "query")]
        + [figures["error_count"], format_percent(figures["nonempty_ratio"])]
        for name, figures in [*report["templates"].items(), ("all queries", report)]
    ]
    for name, prefix, rate in [
        ("event acknowledgement", "acknowledgement", report["events_per_second"]),
        ("staleness", "staleness", ""),
        ("payment to score", "min_positions", ""),
        ("driver's send delay", "send_delay", ""),
    ]:
        rows.append([name, rate, *get_percentiles(report, prefix), "", ""])
    header = ["", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "errors", "non-empty"]
    return format_table(header, rows)


def format_run_name(run: dict) -> str:
    if "import_priority" in run:
        return f"beside a {run['import_priority']} import"
    return run.get("fault", {}).get("name", f"{run['query_rate']:,.0f} + {run['event_rate']:,.0f}")


def format_runs(runs):
    figures = {
        "queries/s": "queries_per_second",
        "events/s": "events_per_second",
        "p50 ms": "query_p50_ms",
        "p99 ms": "query_p99_ms",
        "worst 1 s": "worst_second_query_p99_ms",
        "answered 1 s": "worst_second_answered_p99_ms",
        "staleness p99": "staleness_p99_ms",
        "stale 1 s": "worst_second_staleness_p99_ms",
        "errors": "error_count",
        "at others": "other_gateways_error_count",
        "cores": "server_cpu_cores",
    }
    rows = [
        [format_run_name(run)]
        + [run.get(figure) for figure in figures.values()]
        + ["yes" if run["is_sustained"] else "no"]
        for run in runs
    ]
    return format_table(["run", *figures, "sustained"], rows)


def format_gateways(run: dict) -> str:
    rows = [
        [address, figures["queries_per_second"], max(figures["answered_p99_ms_by_second"])]
        + [run["max_stream_stall_ms"].get(address), format_pairs(figures["errors"])]
        for address, figures in run["gateways"].items()
    ]
    header = [format_run_name(run), "queries/s", "answered 1 s", "stream stall ms", "errors"]
    lines = [format_table(header, rows)]
    for name in ("answered", "staleness"):
        values = [format_number(entry[f"{name}_p99_ms"]) for entry in run["series"]]
        lines.append(f"{name} p99 by second: {' '.join(values)}")
    return "\n".join(lines)


def format_pairs(values):
    return ", ".join(f"{name} {format_number(value)}" for name, value in sorted(values.items()))


def format_details(report):
    def get(name):
        return format_number(report.get(name))

    hardware = report["hardware"]
    lines = {
        "Hardware": f"{hardware['cpu']}, {hardware['cores']} cores, {hardware['memory_gib']} GiB; "
        f"round trip {get('round_trip_ms')} ms",
        "Cluster": f"{get('partitions')} partitions x {get('replicas')} replicas; "
        f"processes: {format_pairs(report['process_counts']) or 'not visible'}",
        "Graph": f"{get('edge_count')} edges, loaded in {get('load_seconds')} s",
        "Worst second": f"query p99 {get('worst_second_query_p99_ms')} ms, "
        f"staleness p99 {get('worst_second_staleness_p99_ms')} ms",
        "Event backlog": f"{report['series'][0]['backlog_events']:,} after the first second, "
        f"{report['series'][-1]['backlog_events']:,} after the last; "
        f"the producer was {format_percent(report['producer_busy_ratio'])} busy",
        "Work per query": f"{get('edges_per_query')} edges, {get('sub_requests_per_query')} "
        f"sub-requests, {get('rounds_per_query')} rounds, {get('sends_per_query')} sends",
        "Apply load": f"busiest partition over the median: {get('apply_load_ratio')}",
        "Cores used": f"{format_pairs(report['cpu_cores'])}; servers {get('server_cpu_cores')}; "
        f"whole machine {get('machine_cpu_cores')}, of which stolen {get('stolen_cpu_cores')}",
        "Busiest process": format_pairs(report["busiest_process_cpu_cores"]),
        "Busiest thread": format_pairs(report["busiest_thread_cpu_cores"]),
        "Server CPU": f"{get('cpu_us_per_query')} us per query, {get('cpu_us_per_event')} us per "
        f"event, {get('idle_cpu_cores')} cores when idle",
        "Bytes per edge": f"{get('loading_bytes_per_edge')} when the load ends, "
        f"{get('bytes_per_edge')} before the run, {get('peak_bytes_per_edge')} at peak",
    }
    if "largest_merchant_p99_ratio" in report:
        lines["Checkouts"] = (
            f"{format_percent(report['late_ratio'])} late; p99 of the largest merchant over that "
            f"of all: {get('largest_merchant_p99_ratio')}; "
            f"{get('sampled_request_count')} sampled with every feature"
        )
    if backfill := report.get("backfill"):
        lines["Backfill"] = (
            f"{get('imported_rows_per_second')} rows/s, "
            f"{format_percent(backfill['spare_capacity_ratio'])} of the spare capacity; "
            f"acknowledgement p99 {format_number(backfill['acknowledgement_p99_ratio'])} times "
            f"the {format_number(backfill['alone_p99_ms'])} ms without it"
        )
    if "memory_growth_ratio" in report:
        lines[
            "Memory growth"
        ] = f"{format_percent(report['memory_growth_ratio'])} from minute 5 to 15"
    if "fault" in report:
        fault = report["fault"]
        lines["Fault"] = (
            f"{fault['name']} ({' '.join(fault['nodes'])}); all serving "
            f"{format_number(fault['recovery_seconds'])} s after its end"
        )
    if report["event_retries"]:
        lines["Batches resent"] = format_pairs(report["event_retries"])
    for prefix, errors in (
        ("", report["errors"]),
        ("min_positions ", report["min_positions_errors"]),
    ):
        for code, summary in errors.items():
            lines[prefix + code] = f"{summary['count']:,}; first: {summary['first_message']!r}"
    for name, counts in report["errors_by_query"].items():
        lines[f"Errors of {name}:"] = format_pairs(counts)
    lines["Answers"] = (
        f"{get('checked_answers')} checked, {get('wrong_answers')} wrong; "
        f"{format_percent(report.get('large_node_ratio'))} expand a node with 1,000+ edges "
        f"({format_percent(report.get('large_device_ratio'))} a device)"
    )
    return "\n".join(f"{name:<16} {text}" for name, text in lines.items())


def format_report(report):
    sections = [format_latencies(report), format_details(report)]
    sections += [format_gateways(run) for run in report["runs"] or [report] if "fault" in run]
    return "\n\n".join(sections + ([format_runs(report["runs"])] if report["runs"] else []))
