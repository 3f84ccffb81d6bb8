"""A cluster with the promise check's clients on it, and what is asked of it at the end."""

import subprocess
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from faults.archive import Archive
from faults.disk import Disk, bad_disk_library
from faults.names import name_of
from faults.network import ROUTER, Network
from faults.wiretap import Wiretap
from promises.chain import PARTS
from promises.forge import Forged
from promises.groups import Group, Trio
from promises.host import Host
from promises.processes import Part, Place
from promises.program import PATIENCE_S, PLEDGER, configure, run
from promises.record import Audit, Call
from promises.recorder import Recorder, search
from promises.wallets import Wallet

RELAYS = 2
PROVING_MS = 20
MOVES_A_SECOND = 30
MOST_AUDITS = 7
SEALS_OF_PROGRESS = 4


class Rig:
    def __init__(self, network: Network, folder: Path, validators: int, seed: int,
                 members: str, options: Sequence[str] = ()) -> None:
        self.network = network
        self.layout = folder / "cluster"
        homes = [0] * (validators + RELAYS)
        if regions := network.regions:
            count = len(regions.regions)
            homes = regions.validators + [relay % count for relay in range(max(RELAYS, count))]
        places = [self.network.add_machine(home) for home in homes]
        hosts = [f"{name_of(place)}:{place.port}" for place in places]
        (folder / "members.jsonl").write_text(members)
        run(PLEDGER, "bench", *options, "lay-out", "--workload", folder / "members.jsonl", "--dir",
            self.layout, "--validator-hosts", ",".join(hosts[:validators]),
            "--relay-hosts", ",".join(hosts[validators:]))
        # The parts know each other by name. The checks must reach them whatever names do.
        configure(self.layout / "cluster.toml",
                  validators=[f"{one.host}:{one.port + 1}" for one in places[:validators]])
        self.bad_disk = bad_disk_library(folder)
        self.recorder = Recorder(self.layout, folder / "record", seed, PROVING_MS, PATIENCE_S,
                                 lambda _: self.network.add_machine())
        self.tape = self.recorder.tape
        self.validators = self.parts("validator", places[:validators])
        self.relays = self.parts("relay", places[validators:])
        self.minority = (validators - 1) // 2
        self.disks: dict[Part, Disk] = {}
        self.groups: list[Trio] = []
        self.has_host_group = False
        self.replaces_validators = False
        self.changes = 0  # Of the validators. It rises as one begins, and again as it ends.
        self.set_version = 0  # After the last of them.
        self.leavers: list[Part] = []
        self.archives: list[Archive] = []

    def start_archive(self) -> None:
        addresses = [f"{name_of(one.place)}:{one.place.port + 1}" for one in self.validators]
        self.archives = [Archive(self.layout, addresses, self.network.add_machine(), self.tape)]
        self.mount(self.archives[0])

    def parts(self, kind: str, places: list[Place]) -> list[Part]:
        return [Part(kind, self.layout / f"{kind}s/{index:02}", place, self.tape)
                for index, place in enumerate(places)]

    def mount(self, part: Part) -> None:
        """Starts it on a disk of its own."""
        part.stop()
        self.add_disk(part)
        part.start()

    def add_disk(self, part: Part) -> None:
        self.disks[part] = Disk(part.data)
        part.libraries = [self.bad_disk]

    def start_servers(self) -> None:
        for validator in self.validators:
            configure(validator.config, cores=2 if len(self.validators) < 10 else 1)
            self.mount(validator)
        for relay in self.relays:
            configure(relay.config, threads=2)
            relay.start()
        self.await_validators()

    def start_clients(self, grouped: Sequence[str] = (), groups_the_host: bool = False,
                      with_hubs: bool = False) -> None:
        """The first wallet of each party in `grouped` becomes a group."""
        for host in self.hosts():
            self.mount(host)
            self.recorder.expect(partial(self.says_ready, host), "the host to be ready")
        self.recorder.open_offices()
        self.groups = [self.recorder.form_group(party) for party in grouped]
        self.wallets = [wallet for wallet in self.recorder.wallets
                        if type(wallet) is Wallet and not wallet.party.changes_keys]
        for part in [*self.wallets, *self.members()]:
            self.mount(part)
        self.await_calm()
        for host in self.hosts():  # The seed would not bring back the rule of approval.
            self.recorder.expect(host.has_backed_all_up, "the host's backups")
            if groups_the_host:
                self.form_host_group(host)
        if with_hubs:
            self.recorder.open_hubs()
        self.recorder.open_sign_on(ROUTER)
        self.wiretap = Wiretap([self.network.device_of(one.place) for one in self.members()],
                               self.tape)
        self.recorder.start(MOVES_A_SECOND)

    def form_host_group(self, host: Host) -> None:
        group = self.recorder.form_host_group(host)
        self.groups.append(group)
        self.has_host_group = True
        self.disks.pop(host).unmount()
        host.data.rmdir()
        host.data.with_name("image").rename(host.data)
        for member in group.members:
            self.mount(member)
        self.await_calm()

    def hosts(self, in_a_group_too: bool = False) -> list[Host]:
        """A host that is a group has no process of its own."""
        host = self.recorder.host
        return [host] if host and (in_a_group_too or not self.has_host_group) else []

    def members(self) -> list[Part]:
        return [member for group in self.groups for member in group.members]

    @staticmethod
    def id_of(validator: Part) -> int:
        return int(validator.folder.name)

    def status_of(self, validator: Part) -> dict[str, object]:
        return dict(self.recorder.validators.status(self.id_of(validator)))

    def says_ready(self, part: Part) -> bool:
        if isinstance(part, Wallet):
            return part.server.ask("GET", "/readyz")[0] == 200
        if part in self.validators:
            return bool(self.status_of(part).get("ready"))
        with suppress(OSError), closing(HTTPConnection(part.place.host, part.place.port + 1,
                                                       timeout=3)) as metrics:
            metrics.request("GET", "/readyz")
            return metrics.getresponse().status == 200
        return False

    def call(self, validator: Part, forged: Forged) -> Call:
        return self.recorder.validators.call(self.id_of(validator), forged.made.id, forged.body)

    def leader(self) -> Part | None:
        """As last seen."""
        terms = {one: status["term"] for one in self.validators
                 if (status := self.recorder.validators.statuses.get(self.id_of(one)))
                 and status["role"] == "leader"}
        return max(terms, key=terms.__getitem__) if terms else None

    def leader_first(self) -> list[Part]:
        self.await_validators()
        leader = self.leader()
        return sorted(self.validators, key=lambda validator: validator is not leader)

    def await_validators(self) -> None:
        self.recorder.expect(lambda: len(self.recorder.survey()) == len(self.validators),
                             "every validator to be ready")

    def await_calm(self) -> None:
        self.await_validators()
        for wallet in self.wallets:
            self.recorder.expect(wallet.has_caught_up, f"{wallet.name} to be ready")
            if wallet.has_lost_its_token():
                self.recorder.note(f"  {wallet.name} was restored with no ledger in reach")
                wallet.stop()
                wallet.declare_restored()
                wallet.start()
        for group in self.groups:
            self.recorder.expect(group.is_whole, f"{group.name} to be whole")
        hosted = [wallet for host in self.hosts(in_a_group_too=True) for wallet in host.wallets]
        grouped = [group for group in self.groups if isinstance(group, Group)]
        for wallet in [*self.wallets, *grouped, *hosted]:
            self.recorder.expect(wallet.is_ready, f"{wallet.name} to be ready")

    def await_progress(self, during: str) -> None:
        """Seals go on closing, and clerks go on getting answers."""
        def answers() -> int:
            return sum(office.answers for office in self.recorder.offices)
        head = self.recorder.raw_client.head
        seal = head() + SEALS_OF_PROGRESS
        self.recorder.expect(lambda: head() >= seal, f"commits during {during}")
        wanted = answers() + sum(len(office.clerks) for office in self.recorder.offices)
        self.recorder.expect(lambda: answers() >= wanted, f"answers during {during}")

    def finish(self) -> None:
        self.recorder.finish()
        self.wiretap.finish()
        audited = self.validators[:MOST_AUDITS]
        self.recorder.note("auditing")
        self.recorder.together(partial(self.read_all_seals, self.id_of(one)) for one in audited)
        for archive in self.archives:
            self.recorder.expect(partial(archive.is_whole_up_to, self.recorder.last_seal),
                                 "the archive to have every seal")
            archive.audit()
        self.stop_servers()
        self.recorder.together(partial(self.audit, one) for one in audited)
        stored = [file for one in audited for file in self.disks[one].files()]
        stored += [file for part in [*self.members(), *self.hosts()]
                   for file in self.disks[part].files()]
        stored += [file for one in self.archives for file in [*one.storage.files(), one.log]]
        for file in stored + [part.log for part in self.validators + self.leavers + self.relays]:
            self.tape.add(search(file))
        self.unmount()

    def stop_servers(self) -> None:
        servers = [*self.validators, *self.relays, *self.hosts(), *self.members(), *self.archives]
        self.recorder.together(part.stop for part in servers)

    def unmount(self) -> None:
        for disk in [*self.disks.values(), *(one.storage for one in self.archives)]:
            disk.unmount()

    def read_all_seals(self, validator: int) -> None:
        """A damaged seal is repaired when someone asks for it."""
        link, first, last = (self.recorder.validators, self.recorder.first_seal,
                             self.recorder.last_seal)

        def fetch(seal: int, part: int) -> list[bytes]:
            if seal < first:
                return link.fetch(validator, seal, min(first - seal, 1024), part, 30)
            return link.feed(validator, seal, min(last + 1 - seal, 1024), part, 30)
        for part in range(len(PARTS)):
            seal = 1

            def read_on() -> bool:
                nonlocal seal
                while seal <= last and (files := fetch(seal, part)):
                    seal += len(files)
                return seal > last
            self.recorder.expect(read_on, f"validator {validator} to serve every seal")

    def audit(self, validator: Part) -> None:
        """Coded history takes a third of the folders. Each serves in turn, with the next ones."""
        at, count = self.validators.index(validator), len(self.validators)
        is_coded = any(validator.data.glob("shard-*"))
        folders = [self.validators[(at + step) % count].data
                   for step in range(count // 3 if is_coded else 1)]
        done = subprocess.run(
            [PLEDGER, "audit", *folders, "--genesis", self.layout / "genesis"],
            capture_output=True, text=True)
        self.tape.add(Audit(validator.name, done.stdout if done.returncode == 0 else done.stderr))
