# REC-1: under "Amounts in US cents", 1250 drew 1,250.00

**Found by** the trial of the clients' record, in trying to break the fix of CLIENT-15.

**How it showed.** So too under `Amounts in minor units`, `in Aus dollars`, `in local currency units` and `x1000`.

**Cause.** A word such as `us`, `units` or `dollar` anywhere in the ending cleared it, and an ending of over two words was a remark.

**Fix.** The whole ending must be plain dollars, or begin as a remark does. An ending of three or four words counts if it closes with a unit's noun. `hundreds` and `x1000` are multiples in a title too.

**Test.** `Currencies.AWordForDollarsDoesNotExcuseTheRestOfAUnit` failed before.
