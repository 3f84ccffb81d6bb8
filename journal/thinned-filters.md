# Replay over a billion nullifiers, and ten

[Filters had a fixed budget](nullifier-store.md#a-fixed-budget-for-filters) of 768 MiB. Beyond 270 million entries whole ranges lost theirs, and a billion replayed at 6,100 transactions a second. The target is 25,000 in 8 GiB.

## Two changes

- **The budget is 3 GiB,** which holds a billion whole. This alone meets the target. Settings that an earlier release wrote still say 768.
- **Filters are thinned before any is dropped.** A block has sixteen lanes, each of which halves the false hits, so its first eight or four are a filter too. The file keeps all sixteen, and more memory brings them back.
  At 768 MiB this alone gives 19,000 in place of 5,500.

## The curve

A real set of a billion, 31 GB, lay on the virtual disk of a quiet 32-core machine. Each run began with a cold page cache, under a cap on memory that includes that cache, and ended by finding 2,000 old entries.

    build/replay_bench FOLDER --old 1000 --replay 0
    bench/store/curve FOLDER 1500 1536 1024 768

| Filters; the cap, in MiB | As 3 GiB would be at | Transactions a second | The replay thread, µs each | The process, MB |
| --- | --- | --- | --- | --- |
| 3,072; 5,120 | 1 billion | **64,484, 56,143, 57,563** | 14.6 to 16.7 | 4,040 |
| 1,536; 3,036 | 2 billion | 41,487 | 22.5 | 2,331 |
| 1,024; 2,524 | 3 billion | 28,664 | 32.7 | 1,721 |
| 768; 2,268 | 4 billion | 19,058 | 48.7 | 1,423 |
| Release 0.4: 768; 8,192 | | 6,422, 5,356, 5,499 | | |

The floor is the 12 µs that replay takes on a young ledger. **The second column is extrapolated.** Reads for each lookup follow from the bits for each entry, and from how many runs lie on a path.
This set has nine, with one in its deepest level, and a set of two billion has three there, so its rate would be lower than its row says. Runs were of 500,000, 200,000 and, for 0.4, 100,000 transactions, which is too few to meet a wave of deep merges.

Filling a billion through the store took 13 minutes. The benchmark now writes the tree that those merges would leave, in 2.4.

## A plan for ten billion

Nothing here is built or measured. At the target's year, 90 billion, it matters within six weeks.

| Step | What it would give |
| --- | --- |
| `filter_memory_mib = 10240`, on a machine of 16 GiB | The third row, with no change to the program. Memory then grows by a GiB for each billion |
| In 8 GiB, look up on the helper threads. They already start each read when a body arrives. They would finish it too, and note which runs they had searched, so that replay probes only newer ones | Each read costs the replay thread about 20 µs today, and that is the limit, not the disk. With no filters, 25,000 a second need 155,000 reads a second, which one local NVMe disk gives |
| Read with `io_uring`, directly, from files that stay open | Opening the file twice and filling the page cache are most of a read's CPU time. At 3 µs a read, those reads would take half a core |
| Epochs of nullifiers, in a later format | The only step that bounds the set, and the disk's 31 bytes an entry. Old notes would have to be renewed or proved unspent, which changes the relation |
