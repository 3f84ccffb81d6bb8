# TOOL-22: a mistyped `--out` destroys a store's log or a validator's data

**Fixed. Found by** the tester of the fix of [TOOL-14](TOOL-14-a-mistyped-out-destroys-a-key.md).

**How it showed.** `certificate request new.pem --out data/wallet.db-wal` exited 0, and replaced a running wallet's log of 152 kB. After a kill the wallet had lost its last writes, and counted as restored. A host's `mail.db`, a validator's files, settings and logins were as open to the slip.

**Cause.** The check listed what must not be replaced, and so missed all that it did not list.

**Fix.** It now lists what may be replaced. A command replaces only a file that has the form of its own output: JSON, a sheet, a request for a certificate, a viewing key or a recovery act. So every step can still be run again.
It also replaces an empty file, as `mktemp` makes, unless that lies beside a store, whose log may be empty while it is open. `member.json`, `new-key.json` and `validator.json` are JSON that no `--out` writes, and are kept. So is anything with a seed or a private key in it.

**Not chosen.** Refusing every file in a folder that has a store would break `host add --backup wallet.db --out admin.toml`. A mark on each file that was written, such as an extended attribute, is lost in a copy, and the files of 0.5 have none.

**Cost.** A script that reuses one name for outputs of different forms must remove the file first. One JSON output can still replace another, and one sheet another.

**Test.** `bug_TOOL_22_*` failed first.

**The tester of the fix** gave three forms of output each file in the folders of a validator, a relay, two wallets and a host, and all were refused. Disclosures, proposals, signatures, links and results each replaced their own earlier output.
A result replaced the file that was imported, which is [TOOL-24](TOOL-24-a-result-replaces-its-own-file.md). `govern sign` can likewise replace its proposal, as the cost above says.
