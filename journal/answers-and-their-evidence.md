# Saved answers and their evidence

**The problem.** A profile saves a clerk's answers so that next month's file asks nothing. Eight scripts showed an answer being applied to a file that no longer bore it out ([CELL-1](bugs/CELL-1-saved-answers-outranked-the-file.md)).

**The options.**

1. Drop all answers when anything in the file's wording changes. This was not built. It loses each `skip` too, and a file in which the credit notes no longer stand out would then be drawn. For the same reason the answers of 0.5 are not dropped wholesale.
2. Store the evidence beside each answer. This was not built either. It needs a new stored format, and a layout that alternates between two reports would ask each time.
3. Put the evidence into the topic, which is the hash that an answer is saved under. This was chosen. The format stays, other evidence finds no answer and asks, and the answers for both reports stand side by side.

| Answer | Its evidence |
| --- | --- |
| A title gives no unit | All its words but for names and dates. Where the profile gives the operation, a title of known words counts too, and so does the sheet's name |
| Another unit than dollars | In 0.6, all the titles and the exact heading of the amounts. That was too little, and such an answer is [no longer reused](bugs/CELL-17-a-saved-unit-outranked-the-file.md) |
| Skip a plain number | Its length and leading digits, or, in a file with over twelve such neighbourhoods, its length, its first digit and whether it is in a run |
| Skip a repeated row | The columns in which it differs from the row above |
| The order of dates | Their separator, padding and length of year, and the file's separator. A date anywhere that rules the order out [asks again](bugs/CELL-18-one-odd-cell-overturned-a-saved-order.md) |
| Fraction or percent | The exact heading, the number's size, and whether other numbers are plainly percentages |

**Wrong guesses.**

- Asking about every new plain title failed the mutations of the sample exports, which add "Drawdowns April 2027". A title that only names the saved operation now passes.
- Narrowing a saved skip was not enough. The seeded months showed that 10003 and 70011 were one range even with no profile, so a range of four or five digits now has its leading digit.
- Deleting only the plain answer about dates left the one that had been given beside other columns' dates. All that a file contradicts are deleted now.
