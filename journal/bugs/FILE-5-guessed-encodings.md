# FILE-5: a guess of the encoding decided what was entered

**Found by** the trial of files.

**How it showed.** In Shift_JIS, a row marked `取消` and a list in `千円` were drawn as dollars. Valid UTF-8 with one `€` was read as windows-1252. Chinese references in GBK were valid UTF-8 by chance, were entered garbled, and were later drawn again.

**Cause.** ICU's detector ranks English in Latin-1 above UTF-8 with under four accents. The wallet doubted a guess only for references, and never a guess of UTF-8.

**Fix.** Valid UTF-8 is UTF-8. For any other guess, the rows are also read in each of 22 encodings, and the wallet asks if in one of them words would refuse a row. UTF-8 with no mark is doubted if a reference
has only two-byte characters, and they are signs, rare letters or a mix of alphabets. A garbled reference that passes all this is still found later, since references are compared without their letters outside ASCII.

**Not chosen.** Asking whenever a file is not UTF-8 needs no detector at all. But every Western spreadsheet's plain CSV with a buyer named Müller would then get a question, at each upload.

**Tried first.** Reading the whole file in each encoding took 23 s for 200,000 rows. Only a row with a text that its column has not had can tell anything new, and reading only those takes 2 s in all for the same file.

**Cost.** A long file whose every row has its own text outside ASCII still takes the longer time, unless its encoding is stated.

**Tests.** The three `Encodings.*` tests failed on 0.3.
