# Greeting a bank

**The problem.** A payback that passes over a loan says so in bits that release 0.5 ignores. A borrower on 0.5 then put the principal on other loans than its bank did ([BOOK-5](bugs/BOOK-5-a-late-wire-was-booked-by-todays-loans.md)). The bank could not tell which release its borrower had.

**What was chosen.** An exporter's wallet starts the salt of each transaction to a bank with three random bytes and two that follow from those, the first reference and the secret that the two members share. The bank notes whether the borrower's newest transaction had this *greeting*.
If not, it sends only plain paybacks, and refuses one that no plain form books rightly. The salt is the sender's free choice, so the relation and the format stay, a bank on 0.5 sees nothing, and the seed restores the note.

**Options that were reasoned through, and not built.**

| Option | Why not |
| --- | --- |
| One payback for each loan, in one transaction | The borrower's box holds three or four, and only one with the longest reference |
| The same, in several transactions | A later part can lack cash, or be overtaken by another copy, after the first is final. A reversal, a receipt and a replay would each have to find all the parts |
| Extend the passed loans, pay, and extend them back | It cannot pass a part of a loan, and the borrower would see false due dates |
| A mark in the payment's details | A bank on 0.5 would show it as a loan that does not exist, and refuse its receipt |
| A new ledger format | Every wallet of the consortium would have to be upgraded before any bank could book such a wire |
| Book as 0.5 does until the borrower greets | Both sides would agree on wrong books, and later wires would be split by those |
| The greeting in the salt's three check bytes | A copy on 0.5 could no longer tell whose request a transaction was |

**Cost.** Each side does one more key exchange for such a transaction. One in 65,536 transactions of 0.5 looks greeted, until that borrower's next one.
Two attempts at the same entries under the same root now have the same salt once in 2^24, where it was once in 2^40. Other salts keep their odds, since the reference and the entries' digest differ.

**Exceptions.** A payback that had committed before a recovery may pass again with no greeting, since that can be lost too.
A wire for one loan is never refused. Behind a later wire of that loan's interest, its plain form can put some interest on the next loan, at both sides alike.

**Since 0.7** a bank no longer looks for greetings, and a borrower sends them only before [format 4](format-4.md). See [BOOK-20](bugs/BOOK-20-a-bank-that-upgrades-last-misses-greetings.md).
