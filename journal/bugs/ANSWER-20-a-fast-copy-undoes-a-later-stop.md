# ANSWER-20: a copy with a fast clock undoes a later stop

**Found by** the tester of the clients' record, before release 0.6.

**How it showed.** A second copy of a bank's wallet had a clock that was a minute fast. A resumption awaited approval there. Ten seconds later a stop committed at the first copy, and the second read it. The resumption was not withdrawn, so its approval opened the line again. With a right clock it ends as `withdrawn`. The manual says that the last stop or resumption that was entered decides, and asks for no right clock at a wallet.

**Cause.** `OpenRequests::on_committed_elsewhere` compares the time of the stop's seal, which the validators give, with the time of entry by the copy's own clock. So a resumption survives if the stop follows it by less than the clock's error. Terms go through the same comparison. This is a further form of ANSWER-15.

**Test.** `bug_ANSWER_20_*`.
