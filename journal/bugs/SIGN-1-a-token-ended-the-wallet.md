# SIGN-1: a stranger's token ended the wallet

A call whose bearer token had a plausible header, and `A===` for its signature, aborted any wallet that takes programs' access tokens. At a host that is every member's wallet. A provider's key with such a number did the same.

cjose decodes base64 itself. It checks the text's length, stops at the first `=`, and then asserts that it did not stop after one character. Debian builds it with assertions. The fuzzer `provider_token` found that within five minutes of libFuzzer. CI only replays its seeds.

The wallet now gives cjose only tokens whose three parts are strict base64url, and only a key's public numbers, checked in the same way. Padding at a number's end is dropped, since some providers publish it. Another 5.5 million runs found nothing.

Tests: `SigningOn.NoWrongTokenPassesEitherWay`, which aborted before, and two seeds of the fuzzer. Fixed.
