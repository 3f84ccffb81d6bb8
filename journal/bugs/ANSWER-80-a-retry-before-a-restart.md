# ANSWER-80: a retry just before a restart made a wallet take itself for an image

**Found by** the promise check, once it demanded a cause for each `overtaken`.

**How it showed.** A draw was refused in a freeze, and its clerk tried it again at once. The group's leader was then killed. The retry ended as `overtaken`, though she had no later request. In another run, two payments of a lone wallet did so after a plain restart.

**Cause.** The new leader read the first refusal in a seal, and looked for its request under the reference. It found the retry, which is another round. So it seemed to have sent a request that it had no record of, which only a store that was put back does. It therefore bound every open request.

**Fix.** It looks for the very round, as the reader of seals already did.

**Test.** `Scene.ARetryThatIsEnteredBeforeTheSeal…` failed before the fix.
