"""An archive beside the cluster. In the end it must have the whole ledger, and pass the audit."""

import json
import re
import subprocess
from pathlib import Path

from faults.disk import Disk
from promises.processes import Part, Place
from promises.program import PLEDGER
from promises.record import Audit, Tape


class Archive(Part):
    def __init__(self, layout: Path, validators: list[str], place: Place, tape: Tape) -> None:
        super().__init__("archive", layout / "archives/00", place, tape)
        self.genesis = layout / "genesis"
        for folder in (self.data, objects := self.folder / "storage/objects"):
            folder.mkdir(parents=True)
        self.storage = Disk(objects)
        settings = {"genesis": str(self.genesis), "validators": validators, "data": "data",
                    "folder": str(objects), "listen": str(place),
                    "metrics_listen": f"{place.host}:{place.port + 1}"}
        self.config.write_text(
            "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))

    def is_whole_up_to(self, seal: int) -> bool:
        done = subprocess.run([PLEDGER, "archive", "check", "--config", self.config],
                              capture_output=True, text=True)
        whole = re.search(r"whole and certified up to seal (\d+)", done.stdout)
        return done.returncode == 0 and whole is not None and int(whole[1]) >= seal

    def audit(self) -> None:
        """Of what it serves."""
        done = subprocess.run(
            [PLEDGER, "audit", "--archive", str(self.place), "--genesis", self.genesis],
            capture_output=True, text=True)
        self.tape.add(Audit(self.name, done.stdout if done.returncode == 0 else done.stderr))
