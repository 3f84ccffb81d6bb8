# NODE-66: after a change of validators, one with a bad checkpoint did not take a snapshot

**Found by** `pledger_sim --validators 7 --seeds 91240038` at fd8d55f7. With history coded, a validator lost the use of its checkpoint, and was still not ready 200 s later. Its status gave no reason. The others went on, and nothing was lost.

**Cause.** It takes a snapshot only once it knows that a later seal exists. It left its own later seals out of that, since it had dropped those before them.
So it asked peers for a certificate of the first seals, and passed over each as outdated, since its own newest was by later voters.

**Fix.** Its own later seals count as existing. They still prove no earlier seal, and the snapshot is checked as before.

Taking the outdated certificates would have let the keys of former voters mislead it.

**Test.** `ChangingValidators.ADamagedCheckpointIsReplacedThoughOtherVotersCertifiedTheFirstSeals` fails without the fix. Its first version waited longer, and passed, since a newer certificate arrived after 230 outdated ones.
