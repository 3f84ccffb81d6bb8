# CREDIT-6: a statement in ISO-8859-15 was refused

**Fixed. Found by** the tester of banks' files, on release 0.7.

**How it showed.** A sound statement that declared ISO-8859-15 was refused whole. So was one with a blank line before its declaration.

**Cause.** Expat knows only UTF-8, UTF-16, ISO-8859-1 and ASCII, and had no handler for others.

**Fix.** Expat's handler for unknown encodings gets its table from ICU, for any declared encoding of single bytes. White space before a declaration is passed over. It costs 256 conversions for each such file.

**What is left.** Other encodings of several bytes, and the misspelt name `utf8`, are still refused, with a message that names the cause.

**Tests.** `Xml.ADeclaredEncodingOfSingleBytesIsRead` and `ABlankLineMayComeFirst`.

**What is still open** shows in `OpenBugOfCredits.AStatementMayCallItsEncodingUtf8`, which is expected to fail.
