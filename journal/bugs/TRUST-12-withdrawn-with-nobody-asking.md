# TRUST-12: two requests were withdrawn with nobody asking

**Open.** One run of `scripts/faults storm --seed 8104` broke `rejections_are_asked_for` for two requests of one bank. Neither took effect, and no other promise was broken.

It is not traced. A wallet now takes requests before it has caught up, and withdraws them if its store proves to be old, which the promise does not allow for. Holding them for the administrator would keep the promise.
