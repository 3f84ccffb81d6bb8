# CELL-7: a host invited firms that were struck out

**Found by** the tester of files.

**How it showed.** A struck-out firm, `#REF!` and `Total` each got a link. A Khmer name was refused for a label that the list never gave. With no wallet, the preview refused a wire of interest alone.

**Cause.** The list of firms used none of the checks that a file of requests gives a cell. No label can be spelt from a script that has no transliteration.

**Fix.** The list uses those checks, and asks for a Label where it can make none. A firm that really is called Total needs an email address or a label. [CELL-2](CELL-2-loan-columns-had-a-laxer-reader.md) cured the preview.

**Test.** Three cases of `FirmList.RefusesWhatIsNotClear` failed first. The row's scripts pass.
