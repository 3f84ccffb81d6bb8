# NET-6: six small faults on real machines

**Fixed.** They were found by running the manual's steps as the units' user, in containers and with the errors that NFS gives.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| The steps for a remote prover stopped the wallet | Root made the key, and only root could read it | The steps give it to the units' user, and check the wallet before its restart. The program cannot know that user, and a key that all could read would be worse | Run by hand, as another user |
| `host restore` failed on NFS, and left a sealed seed behind | It needed `RENAME_EXCHANGE` | It falls back to two renames, by way of `LABEL.next`, which a start finishes. A failure removes the staged folder | `bug_NET_6_*` |
| A validator as PID 1 lost an early SIGTERM | The thread that warms memory started before the signal was blocked | The signal is blocked first | Run by hand, as PID 1 |
| Warm memory ignored a container's limit | It was capped by the machine's memory | The cap also follows the cgroup, by the walk that finds the CPU quota | `Cores.AContainersMemoryIsLimitedUnderEitherVersion`, with made-up files. No real limit was tried |
| A TLS connection never changed its key | Nothing asked OpenSSL to | Each end updates its key after 2^18 records, far below the 2^24.5 of RFC 8446 | `TlsKeys.ALongConnectionChangesItsKeyAndLosesNothing` |
| Removing the package left a prover running | `prerm` omitted its unit | It is listed | None |
