# NODE-72: a validator on a narrow link may not catch up

**Open.** No answer is wrong, and the others go on.

`SlowLink.BodiesThatComeTwiceDoNotMakeItAskForMore` gives a returning validator half again the bandwidth that following needs. With 7, 8 or 27 in place of its 65, the validator is not level 25 s later. That is 3 of 120 random streams.
In one such run its link had 6 s of queue. We infer that it asks again for bodies that are still in that queue. No fix has been tried.

It has no marked test, since any change to what validators draw would move it to other streams.
