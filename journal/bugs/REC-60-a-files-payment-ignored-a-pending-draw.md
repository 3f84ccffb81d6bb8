# REC-60: a file's payment does not wait for a pending draw from elsewhere

**Fixed** by [one judge](../one-judge.md), where such a payment keeps its place in its lane, and by [entering files whole](../pairs-and-files-whole.md). The rest of this entry is from before that.

**Found by** the trial of the record of requests. Release 0.3 has it too.

**How it showed.** A draw awaited approval. A file's payment of the same reference and amount committed from other cash. The draw was then rejected, and the bank was still asked to wire.

**Cause.** No plain payment of a file is linked, so that a file gets the outcomes of running its rows one by one. That reason holds only for a draw of the same file.

**A fix that was undone.** Commit 78bf1024 linked a file's payment to a pending draw that had been entered singly or by another file. Its trial found two new bugs in plain use.
The line's queue takes a linked payment to have had its turn through its draw, which holds only for a draw-and-pay. So later rows overtook it, and the bank got the wrong invoice in 12 runs of 12.
And `pledger import` waited for as long as that draw awaited approval, since the row counted as pending. A file's order matters more than this tie.
A single payment is overtaken in the same way without that commit, which is [REC-62](REC-62-a-single-payment-behind-its-draw-is-overtaken.md).

**The whole fix** would give such a payment a turn of its own on the line, and count its row as awaiting approval while its draw does.

**A second form.** No payment is tied to a draw that a long file lists as pending but has yet to enter, since only the desk is searched.

**Within one file** two promises contradicted each other. Run one by one, a payment is entered after its draw has ended, and does not depend on it. The manual now says that only a `draw-and-pay` row ties the two.

**Test.** `Paired.AFilesPaymentWaitsForAPendingDrawFromElsewhere` is expected to fail.
