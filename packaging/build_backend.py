"""The build backend: maturin's, with the `kvfence` executable added to the wheel's scripts.

The setting `manylinux-target` (a Rust target) makes a portable wheel. It needs ziglang and cargo-zigbuild.
"""

import json
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
from maturin import (
    build_editable,
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

__all__ = [
    "build_editable",
    "build_sdist",
    "build_wheel",
    "get_requires_for_build_editable",
    "get_requires_for_build_sdist",
    "get_requires_for_build_wheel",
    "prepare_metadata_for_build_editable",
    "prepare_metadata_for_build_wheel",
]

# maturin adds this directory to a wheel if it exists.
_DATA_DIRECTORY = Path("kvfence._native.data")
_GLIBC_VERSION = "2.28"


def _build_executable(manylinux_target: str | None) -> Path:
    """Build the `kvfence` command without symbols and return its path."""
    command = ["cargo", "build"]
    if manylinux_target:
        command = ["cargo-zigbuild", "build", f"--target={manylinux_target}.{_GLIBC_VERSION}"]
    command += ["--profile=wheel", "--package=kvfence", "--message-format=json-render-diagnostics"]
    messages = map(json.loads, subprocess.check_output(command).splitlines())
    (executable,) = (message["executable"] for message in messages if message.get("executable"))
    return Path(executable)


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    """Build a wheel with the extension module and the command, and return its file name."""
    settings = dict(config_settings or {})
    if manylinux_target := settings.pop("manylinux-target", None):
        policy = f"manylinux_{_GLIBC_VERSION.replace('.', '_')}"
        settings["maturin.build-args"] = f"--zig --target {manylinux_target} --compatibility {policy}"
    executable = _build_executable(manylinux_target)
    (_DATA_DIRECTORY / "scripts").mkdir(parents=True, exist_ok=True)
    try:
        shutil.copy(executable, _DATA_DIRECTORY / "scripts")
        return str(maturin.build_wheel(wheel_directory, settings, metadata_directory))
    finally:
        shutil.rmtree(_DATA_DIRECTORY)
