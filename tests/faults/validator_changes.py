"""Replacing a validator by an act, as the runbook does. It runs only if the rig allows it."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from faults.rig import Rig
from promises.processes import Part
from promises.program import PLEDGER, configure, run
from promises.wallets import Wallet

COMMAND_S = 20


def govern(bank: Wallet, *arguments: str | Path) -> bool:
    """Other faults may stop the bank's wallet, or the ledger."""
    login = ["--login", str(bank.folder / "admin.toml")]
    try:
        return subprocess.run([PLEDGER, "govern", *arguments, *login], capture_output=True,
                              timeout=COMMAND_S).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def make_joiner(rig: Rig, model: Part) -> Part:
    link = rig.recorder.validators
    name = f"{len(link.servers):02}"
    joiner = Part("validator", model.folder.with_name(name), rig.network.add_machine(), rig.tape)
    joiner.data.mkdir(parents=True)
    run(PLEDGER, "validator", "keys", "--dir", joiner.folder / "keys", "--name", f"joiner-{name}",
        "--operator", f"operator-of-{name}")
    shutil.copy(model.config, joiner.config)
    configure(joiner.config, genesis=str(rig.layout / "genesis"),
              join=[server.address for server in link.servers])
    rig.add_disk(joiner)
    return joiner


def public_file(validator: Part) -> Path:
    return validator.folder / "keys/validator.json"


def enact(rig: Rig, leaver: Part, joiner: Part, client_address: str) -> None:
    banks = [office.wallets[0] for office in rig.recorder.council.banks]
    proposal = joiner.folder / "proposal.json"
    signatures = [joiner.folder / f"{bank.party.name}.signature" for bank in banks]

    def version() -> int:
        statuses = list(rig.recorder.validators.statuses.values())
        return max(int(status.get("set_version", 0)) for status in statuses)

    def try_once() -> bool:
        """An act whose answer was lost may have committed, and then cannot be proposed again."""
        for file in [proposal, *signatures]:
            file.unlink(missing_ok=True)
        return (govern(banks[0], "propose", "validators", "--out", proposal, "--remove",
                       json.loads(public_file(leaver).read_text())["name"], "--add",
                       public_file(joiner), str(joiner.place), client_address)
                and govern(banks[0], "enact", proposal, *(
                    signature for bank, signature in zip(banks, signatures)
                    if govern(bank, "sign", proposal, "--out", signature))))
    before = rig.set_version
    rig.recorder.expect(lambda: version() > before or try_once(), "the act to commit")


@fault("validators", weight=5)
def replace_a_validator(chance: Chance) -> Lasting:
    """The joiner is killed once. Half of the leavers are dead from the act on."""
    rig, link = chance.rig, chance.rig.recorder.validators
    leavers = chance.some(rig.validators, 1)
    # A wiped joiner must find one of those that it was told of.
    if not leavers or len(link.servers) + 1 >= 2 * len(rig.validators):
        yield
        return
    leaver, = leavers
    joiner = make_joiner(rig, leaver)
    client_address = f"{joiner.place.host}:{joiner.place.port + 1}"
    rig.changes += 1
    enact(rig, leaver, joiner, client_address)
    link.add(client_address, json.loads(public_file(joiner).read_text()))
    if chance.dice.random() < 0.5:
        leaver.kill()
    joiner.start()
    time.sleep(chance.dice.uniform(0, 1))
    with killed([joiner]):
        pass
    yield

    def is_complete() -> bool:
        restarted = [one for one in rig.validators if rig.status_of(one).get("trusted") is False]
        if len(restarted) >= rig.minority:  # The old set may now need every member, as at a start.
            leaver.start()
        status = rig.status_of(joiner)
        rig.set_version = int(str(status.get("set_version", 0)))
        return status.get("phase") == "voting" and not status["change"] and bool(status["ready"])
    rig.recorder.expect(is_complete, f"{joiner.name} to take the place of {leaver.name}")
    leaver.stop()
    link.ids = [one for one in link.ids if one != rig.id_of(leaver)]
    rig.validators[rig.validators.index(leaver)] = joiner
    rig.leavers.append(leaver)
    rig.changes += 1
    for validator in rig.validators:  # No image from before a change may be restored.
        rig.disks[validator].forget_image()
