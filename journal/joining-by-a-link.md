# Joining by a link, and certificates that renew themselves

## The problem

An exporter needed a server, five hand-carried files and a telephone call. One file was a private key that the office had made, and it was carried again every year.

## Links

The secret follows the `#`, so no server or proxy logs it. Opening a link does nothing, since mail filters open links too. It is used up when the password is set, and only then is the seed made.
So after a revocation the firm gets a seed that the wrong opener never saw.

A second upload of a list at first seemed to call for fresh links. But an operator who has added one row would then kill 499 links in the post, so a link stays until it expires.

To confirm a firm, the operator must type its fingerprint, which no command lists. A button beside a shown fingerprint would be pressed without the call. It costs one call for each firm.

The recovery sheet is the seed itself. A separate code would reset a password, but could not let a member leave a host that has gone. The seed outranks every rule on approvals, so the page shows it only until the firm has typed it back.
The sheet also makes a lost host bearable: a restore suspends every password, and no operator could hand out 10,000 new ones.

## Certificates

| Renewal | For | Against |
| --- | --- | --- |
| A new key and request, proved by the old certificate | Keys change | A thief can do the same. The key and the certificate must change together, across crashes |
| **The office signs the same key again, for anyone who shows the certificate** | The answer is of use only to the key's holder, so it needs no proof, and may be repeated | A key lasts until its holder requests another |

Either way only barring a name stops a thief. The office's address is in the certificate, so no wallet or relay has a setting to forget. An expired certificate is not renewed, or an old stolen one would come back to life.

A part could look at its file during each handshake, with no thread. A disk that hangs would then stop its network, so a thread looks once a second.
