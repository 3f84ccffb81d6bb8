"""A part's data folder, as a file system of its own that can be full, hang or fail."""

import random
import shutil
import subprocess
import time
from pathlib import Path

from promises.program import run

SIZE = "4g"  # It takes only the memory that its files do.
RULES = Path("/run/bad-disks")


def bad_disk_library(folder: Path) -> Path:
    """Only a program that preloads it meets hangs and bad sectors."""
    library = folder / "bad_disk.so"
    RULES.mkdir(exist_ok=True)
    run("cc", "-O1", "-Wall", "-shared", "-fPIC", f'-DRULES="{RULES}"', "-o", library,
        Path(__file__).with_name("bad_disk.c"))
    return library


def used_offset(file: Path, dice: random.Random) -> int:
    """A log is allocated ahead, and harm to its unused end would test nothing."""
    return dice.randrange(max(len(file.read_bytes().rstrip(b"\0")), 1))


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.image = folder.with_name("image")
        folder.rename(self.image)
        self.imaged_at = time.monotonic()
        self.replaced_at = 0.0  # When its machine last was.
        folder.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={SIZE}", "tmpfs", folder)
        self.roll_back()

    def unmount(self) -> None:
        """Its last contents stay as the image, for whoever looks into a failure."""
        self.take_image()
        run("umount", self.folder)

    def resize(self, size: object) -> bool:
        return subprocess.run(["mount", "--options-mode=ignore", "-o", f"remount,size={size}",
                               self.folder], capture_output=True).returncode == 0

    def fill(self) -> None:
        # It cannot shrink below what it holds, which may grow meanwhile.
        assert any(self.resize(max(shutil.disk_usage(self.folder).used, 1) + slack)
                   for slack in [0] * 10 + [4096 << step for step in range(10)])

    def free(self) -> None:
        assert self.resize(SIZE)

    def set_hung(self, is_hung: bool) -> None:
        rule = RULES / str(self.folder.stat().st_dev)
        rule.touch() if is_hung else rule.unlink()

    def ruin_sector(self, file: Path, at: int) -> None:
        """A new file of the same name is sound."""
        status = file.stat()
        (RULES / f"{status.st_dev}-{status.st_ino}").symlink_to(str(at))

    def mend_sectors(self) -> None:
        for rule in RULES.glob(f"{self.folder.stat().st_dev}-*"):
            rule.unlink()

    def files(self) -> list[Path]:
        return sorted(file for file in self.folder.rglob("*") if file.is_file())

    def wipe(self) -> None:
        for file in self.files():
            file.unlink()

    def take_image(self) -> None:
        shutil.rmtree(self.image)
        shutil.copytree(self.folder, self.image)
        self.imaged_at = time.monotonic()

    def forget_image(self) -> None:
        shutil.rmtree(self.image)
        self.image.mkdir()

    def roll_back(self) -> None:
        self.wipe()
        shutil.copytree(self.image, self.folder, dirs_exist_ok=True)

    def damage(self, dice: random.Random, pattern: str = "*") -> str:
        files = [file for file in self.files() if file.match(pattern) and file.stat().st_size > 0]
        if not files:
            return "nothing"
        file, harm = dice.choice(files), dice.choice(["flip", "flip", "zero", "cut", "remove"])
        data, at = file.read_bytes(), used_offset(file, dice)
        with file.open("r+b") as opened:
            opened.seek(at)
            if harm == "cut":
                opened.truncate()
            else:
                opened.write(bytes([data[at] ^ 0x10]) if harm == "flip"
                             else bytes(min(4096, len(data) - at)))
        if harm == "remove":
            file.unlink()
        return f"{harm} {file.name} at byte {at}"
