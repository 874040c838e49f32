"""The step that an operator takes before starting the only node of a region."""

import re
import tomllib
from pathlib import Path


def accept_one_copy(path: Path | str) -> None:
    """Sets `min_replicas = 1` in this node.toml, if the node is alone in its region and the file makes no choice."""
    path = Path(path)
    text = path.read_text()
    config = tomllib.loads(text)
    regions = tomllib.loads((path.parent / config["cluster"]).read_text())["regions"]
    is_alone = any([node["name"] for node in region["nodes"]] == [config["name"]] for region in regions)
    if is_alone and "min_replicas" not in config.get("tuning", {}):
        text = text if "tuning" in config else f"{text}\n[tuning]\n"
        path.write_text(re.sub(r"(?m)^\[tuning]$", "[tuning]\nmin_replicas = 1", text))
