# Certificates that renew themselves

## The problem

The office made each member's and relay's private key, and someone carried it over. That happened again every 397 days, and each time needed a restart.
With 30,000 members it would be 75 hand-overs a day, and each one that was missed would cut a firm off.

## The options

None of these was timed, since a renewal is one signature a year.

| Option | Why not, or why |
| --- | --- |
| ACME | Its challenges prove control of a host's name, and a member's certificate has none |
| A new key each time, by a request over mutual TLS, as in EST | It limits no thief, who could renew too. A lost answer or a wallet restored from an image would leave two keys for one name |
| **Prolong the same key, for whoever shows the certificate** | The answer is useless without the key, so the call needs no client's certificate, the office keeps no state, and a repeat is harmless |

So a key lasts until its name is barred. The office refuses barred names, and certificates that have expired or are not yet due, so a barred certificate still dies out.
Its cost is that the office's key must be on a connected machine. A holder asks every hour for 132 days, so the office can be connected for one day in a month.
The office's address is in the certificate, so no part needed a new setting.

## Loading a new file

A signal would need every renewal by hand to remember it, and inotify misses files on a network's disk. So a thread reads the file each second.
Each new connection takes the newest sound certificate, and old connections stay. Half a file, a wrong key or an expired certificate is logged and passed over.
A part writes its renewed certificate to the same file, and then finds it as it would find anyone's.

A validator is its own authority, so it only reloads.

`tests/api/certificates_test.py` issues certificates under a clock that is a year slow, and sees a relay, a wallet and a host renew while they run.
