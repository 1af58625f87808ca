"""A file system of its own for each node, and damage to its files.

The mounts need root and a private mount namespace.
"""

import fcntl
import os
import random
import shutil
import struct
import subprocess
from pathlib import Path
from typing import Optional

DISK_BYTES = 4 << 30
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
PAGE_BYTES = 4096


def run_program(*arguments) -> None:
    subprocess.run(arguments, check=True)


class MemoryDisk:
    def __init__(self, directory: Path):
        self.directory = directory
        run_program("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", directory)

    def unmount(self) -> None:
        run_program("umount", "--lazy", self.directory)

    def limit_free_space(self, free_bytes: int) -> None:
        size = max(
            PAGE_BYTES, shutil.disk_usage(self.directory).used + free_bytes
        )  # 0 is no limit.
        # Fails if the usage has just grown.
        subprocess.run(["mount", "-o", f"remount,size={size}", self.directory], capture_output=True)

    def remove_limit(self) -> None:
        run_program("mount", "-o", f"remount,size={DISK_BYTES}", self.directory)


class Ext4Disk:
    """ext4 in a sparse file. Unlike a tmpfs, it can lose the writes that were not synced."""

    def __init__(self, directory: Path):
        self.directory, self.image_path = directory, directory.with_suffix(".ext4")
        with open(self.image_path, "wb") as image:
            image.truncate(DISK_BYTES)
        run_program("mkfs.ext4", "-q", "-m", "0", "-T", "largefile", self.image_path)
        self.mount()
        (directory / "lost+found").rmdir()

    def mount(self) -> None:
        # Neither a periodic commit nor a rename saves what the node has not synced.
        options = "loop,commit=600,noauto_da_alloc"
        run_program("mount", "-o", options, self.image_path, self.directory)

    def unmount(self) -> None:
        run_program("umount", "--lazy", self.directory)
        self.image_path.unlink()

    def limit_free_space(self, free_bytes: int) -> None:
        path = self.directory / "filler"
        size = shutil.disk_usage(self.directory).free - free_bytes
        size += path.stat().st_size if path.exists() else 0
        # Fills what is left, and fails, if the usage has just grown.
        subprocess.run(["fallocate", "-l", str(size), path], capture_output=True)

    def remove_limit(self) -> None:
        (self.directory / "filler").unlink(missing_ok=True)

    def shut_down(self) -> None:
        """Discards the page cache and the uncommitted journal. Every later operation fails."""
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            # Anywhere but on this object's own mount, the call would stop the machine's disk.
            major = os.major(os.fstat(descriptor).st_dev)
            if not os.path.ismount(self.directory) or major != LOOP_DEVICE_MAJOR:
                raise RuntimeError(f"{self.directory} is not the mount point of a loop device")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def remount(self) -> None:
        """Recovers the file system after shut_down. The node's process must have exited."""
        run_program("umount", self.directory)
        self.mount()


DISK_TYPES = {"tmpfs": MemoryDisk, "ext4": Ext4Disk}


def clear_directory(directory: Path) -> None:
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def corrupt_file(data_directory: Path, generator: random.Random) -> Optional[str]:
    """Damages one file of a stopped node, and returns a description. Each kind is as likely."""
    paths_by_kind = {}
    for path in sorted(data_directory.glob("*/**/*")):
        if path.is_file() and path.stat().st_size and path.suffix not in (".spare", ".tmp"):
            kind = path.parent.name, path.name.rstrip("0123456789-") * (not path.suffix)
            paths_by_kind.setdefault(kind, []).append(path)
    if not paths_by_kind:
        return None
    paths = generator.choice(list(paths_by_kind.values()))
    path = generator.choice([paths[-1], generator.choice(paths)])
    data = bytearray(path.read_bytes())
    # A log segment is preallocated, and damage to its unused end would have no effect.
    used_size = max(1, len(data.rstrip(b"\0")))
    offset = generator.randrange(generator.choice([min(used_size, 100)] + 4 * [used_size]))
    damage = generator.choice(["bit", "bit", "zero_page", "truncation", "deletion", "other_file"])
    if damage == "bit":
        data[offset] ^= 1 << generator.randrange(8)
    elif damage == "zero_page":
        page = slice(offset - offset % PAGE_BYTES, offset - offset % PAGE_BYTES + PAGE_BYTES)
        data[page] = bytes(len(data[page]))
    elif damage == "truncation":
        del data[offset:]
    elif damage == "other_file":  # Valid checksums, but another segment, partition or epoch.
        other_paths = [other for other in paths if other != path]
        data = generator.choice(other_paths).read_bytes() if other_paths else b""
    path.unlink() if damage == "deletion" else path.write_bytes(data)
    return f"{damage} at {offset} of {used_size} in {path.relative_to(data_directory)}"
