"""The reference model of merge rules."""

INTEGER_RANGE = 1 << 64


def wrap_integer(value: int) -> int:
    return (value + INTEGER_RANGE // 2) % INTEGER_RANGE - INTEGER_RANGE // 2


def get_version_key(name: str) -> str:
    """The key under which an element stores the winning version of a latest_by property."""
    return f"{name} version"


def get_sort_key(*values) -> list:
    """Null sorts lowest."""
    return [(value is not None, value) for value in values]


def merge_properties(stored: dict, upserted: dict, rules: dict) -> None:
    """Updates `stored`. `rules` is the "merge" object of a label or an edge type."""
    version_names = {rule["latest_by"] for rule in rules.values() if isinstance(rule, dict)}
    for name, value in upserted.items():
        rule, old_value = "max" if name in version_names else rules.get(name), stored.get(name)
        if rule is None:
            stored[name] = value
        elif isinstance(rule, dict):
            version, version_key = upserted[rule["latest_by"]], get_version_key(name)
            if get_sort_key(version, value) > get_sort_key(stored.get(version_key), old_value):
                stored[name], stored[version_key] = value, version
        elif value is None or old_value is None:
            stored[name] = old_value if value is None else value
        elif rule == "sum":
            stored[name] = wrap_integer(old_value + value)
        else:
            stored[name] = {"min": min, "max": max}[rule](old_value, value)
