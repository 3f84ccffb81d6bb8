# CELL-7: a host invited firms that were struck out

**Found by** the tester of files.

**How it showed.** A struck-out firm, `#REF!` and `Total` each got a link. A Khmer name was refused for a label that the list never gave. With no wallet, the preview refused a wire of interest alone.

**Cause.** The list of firms used none of the checks that a file of requests gives a cell. No label can be spelt from a script that has no transliteration.

**Fix.** The list uses those checks, and asks for a Label where it can make none. A firm that really is called Total needs an email address or a label. [CELL-2](CELL-2-loan-columns-had-a-laxer-reader.md) cured the preview.

**Test.** Three cases of `FirmList.RefusesWhatIsNotClear` failed first. The row's scripts pass.

**The tester of the fix** gave a real host 21 odd names. It invited `Total: 3 firms`, and LibreOffice's error value `Err:502`. Both are refused now, and `bug_CELL_7_*` failed first. Firms called `New Balance` or `Bal Exports` are taken for totals unless they have an email address or a label, and the refusal says to give a label. The staged test that the fix deleted has an equally strict case in `FirmList`.
