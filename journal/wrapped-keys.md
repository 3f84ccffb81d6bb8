# Keys under an HSM or a KMS

## The problem

A bank keeps keys in an HSM or a KMS. A wallet's passphrase had to lie in a file, a validator's keys were plain files, and no command changed a passphrase.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How is the HSM reached? | A command prints the passphrase | PKCS#11 in the program: the prover needs the key in memory anyway, so it would protect no more, and it reaches no cloud's KMS. It would also load a vendor's library into the wallet |
| Who names the new passphrase? | The operator, in the configuration. The verb takes the old one | The verb rewrites the configuration: two files cannot change at once, and the configuration may be read-only or managed by a tool |
| What of the backups? | Their seeds are rewritten first | Leaving them: a wallet knows its backups by the bytes of the sealed seed, so they would never be removed, and the old passphrase would open them for good |
| The new salt? | A hash of the seed and the old file | A random one: a second run after a crash, and each member of a group, would give other bytes and so disown the backups |
| May it run meanwhile? | No | It holds the old bytes in memory, and would write backups that the new passphrase does not open |

Three traps were met on the way.

- A command such as `openssl rand -hex 32` prints a fine passphrase once. So whatever seals a secret runs the command twice.
- The service's user owns `wallet.toml`, and operators run commands on it as root. A command in that file would have given the user root, so root refuses it.
- A backup of release 0.1 is known by a seed that is about as new as its store, so a change keeps the file's time.

## Not built

- A passphrase for TLS keys. They are renewed while the program runs, and a validator's still lets a thief pose as it towards its peers.
- Signing with the office's authority inside an HSM.
