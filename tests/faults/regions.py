"""Where the machines are, when the harness is given a file of regions."""

import json
from dataclasses import dataclass
from pathlib import Path

from promises.program import PLEDGER, run

TURNS_OF_MEMBERS = 100


@dataclass(frozen=True)
class Regions:
    """Regions count from 0, in the order of the file."""

    regions: list[str]
    round_trip_ms: list[list[float]]
    validators: list[int]  # The region of each.
    members: list[int]  # Those that other machines get, in turn.

    @staticmethod
    def read(file: Path, validators: int) -> "Regions":
        return Regions(**json.loads(run(
            PLEDGER, "bench", "place", "--regions", file, f"--validators={validators}",
            f"--members={TURNS_OF_MEMBERS}")))

    def delays_to(self, region: int) -> list[float]:
        """From each region, in seconds."""
        return [round_trip / 2000 for round_trip in self.round_trip_ms[region]]
