"""The runbook's procedures for changing the validators."""

from contextlib import suppress

from deployment import Deployment
from machine import Machine


class ValidatorChanges:
    def __init__(self, site: Deployment) -> None:
        self.site = site

    def follow_all(self) -> None:
        """Leaves as many validators as there were."""
        site = self.site
        count = len(site.validators)
        self.join("Adding a validator", site.add_validator(count))
        self.remove(site.validators[3])

        replaced = site.validators[3]
        self.join("Replacing a validator", site.add_validator(count + 1),
                  LEAVER=replaced.variables["NAME"])
        self.retire(replaced)

        leaked = site.validators[3]
        self.remove(leaked)
        self.join("Adding a validator", leaked)
        site.validators[0].follow("A leaked validator key")

    def enact(self, heading: str, **variables: str) -> None:
        wallet = self.site.wallet
        wallet.follow(heading, 0, **variables)
        wallet.follow("Signing and enacting a proposal")
        wallet.follow("Signing and enacting a proposal", 1)
        wallet.run("rm proposal.json ./*.signature")

    def join(self, heading: str, joiner: Machine, **variables: str) -> None:
        site = self.site
        peer, client = joiner.variables["PEER_LISTEN"], joiner.variables["CLIENT_LISTEN"]
        joiner.follow("Make each validator's keys")
        site.wallet.receive(*joiner.home.glob("*.validator.json"))
        self.enact(heading, JOINER=joiner.variables["NAME"], PEER_ADDRESS=peer,
                   CLIENT_ADDRESS=client, **variables)
        for name, address in (("peers", peer), ("validators", client)):
            with (site.public / f"{name}.txt").open("a") as listed:
                listed.write(address + "\n")
        site.configure(joiner)
        joiner.follow("Adding a validator", 1)
        site.validators.append(joiner)

    def remove(self, leaver: Machine) -> None:
        self.enact("Removing a validator", LEAVER=leaver.variables["NAME"])
        self.retire(leaver)

    def retire(self, leaver: Machine) -> None:
        bystander = self.site.validators[0]
        bystander.receive(*leaver.home.glob("*.validator.json"))
        with suppress(AssertionError):
            bystander.follow("Removing a validator", 1, NAME=leaver.variables["NAME"])
        assert (bystander.state / "keys").exists(), "the wrong machine was wiped"
        leaver.follow("Removing a validator", 1)
        self.site.validators.remove(leaver)
