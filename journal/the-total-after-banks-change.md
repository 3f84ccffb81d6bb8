# The total after banks change

The total was encrypted under the founders' keys for good, so one absent founder closed it for ever.

Moving the ciphertext to a new key would need every old bank at once, including the one that is absent.
A threshold key would let a majority read single amounts. So a new sum starts from zero, in a field of its
own, and the total is the sum of the parts.

- **Where earlier parts are kept.** A wallet could remember the totals that it had opened, but a new bank's
  wallet would have to take another's word for them. So `total open` takes the last shares of the closed sums
  again, and checks them against ciphertexts that stay in the public fields.
- **A start is an opening.** The rule on intervals ignores an end that came too soon, as nobody opens it. A
  majority could then close a sum one second before an end that may be opened, and that end would show one
  second's deals. So the interval also runs from the start of the sum, whether or not its close was opened.
- **Skipping.** A new member's wallet skips history and compares the total's key with the genesis. A state
  cannot show that notice was given, since a forbidden script could have written any date. So the wallet
  skips only as far as each act that changes those fields, checks that act, and skips on.
