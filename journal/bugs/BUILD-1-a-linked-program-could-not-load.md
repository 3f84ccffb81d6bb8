# BUILD-1: a program that had linked could not load

**Found by** a developer, after adding three lines to a test.

**How it showed.** Every start of `order_test` ended with "cannot apply additional memory protection after relocation: Cannot allocate memory", with plenty of memory free.

**Cause.** Its code happened to end five bytes short of a page's end. mold 1.10 put `.tbss`, which takes no room, at that offset in the next page, and began the RELRO segment there. The first section that is really loaded was aligned into the page after, so the loader protected a page that nothing had mapped. Any change of size could have done that to a program with such a section.

**Fix.** Programs are linked with `-z separate-code`, so data begins at the start of a page.

**Cost.** A program's file is a page or two longer.

**Test.** There is none, since it depends on the code's exact size. The same objects failed without the option and ran with it.
