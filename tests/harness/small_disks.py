"""Small file systems for the data directories of a local cluster."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

CLONE_NEWNS = 0x20000


def run_mount(*arguments: object) -> None:
    subprocess.run(["mount", *map(str, arguments)], check=True)


@contextlib.contextmanager
def enter_mount_namespace() -> Iterator[None]:
    """The mounts of this thread are private, so they end with the last process that uses them."""
    libc = ctypes.CDLL(None, use_errno=True)
    working_directory = Path.cwd()
    with open("/proc/thread-self/ns/mnt") as original:
        if libc.unshare(CLONE_NEWNS) != 0:
            pytest.skip(f"cannot create a mount namespace: {os.strerror(ctypes.get_errno())}")
        try:
            run_mount("--make-rprivate", "/")
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNS) == 0, os.strerror(ctypes.get_errno())
            os.chdir(working_directory)


def mount_disk_image(disk: Path, size_mib: int) -> None:
    """The loop device and the image's space are released with the mount namespace."""
    image_path = disk.with_suffix(".img")
    try:
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image_path, f"{size_mib}m"], check=True)
        run_mount("-o", "loop", image_path, disk)
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"cannot mount a disk image: {error}")
    finally:
        image_path.unlink(missing_ok=True)


def move_to_new_disk(
    disk: Path, size_mib: int, data_directories: list[Path], is_in_memory: bool = True
) -> None:
    """Moves the `data_directories` of stopped nodes to a new file system at `disk`.

    Requires enter_mount_namespace. Files in memory count towards the cgroup of their writer.
    """
    disk.mkdir()
    if is_in_memory:
        run_mount("-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", disk)
    else:
        mount_disk_image(disk, size_mib)
    for directory in data_directories:
        shutil.move(directory, disk)
        directory.mkdir()
        run_mount("--bind", disk / directory.name, directory)
