# PEER-2: one request from a follower aborted every other validator

**Found by** the tester of the validators' core.

**How it showed.** A follower asked for a snapshot's nullifiers in one portion. Each peer read its whole set, tried to send it as one frame, and aborted. A majority had then restarted, so the ledger stayed stopped.

**Cause.** The asker chose the size of the reply, and the mesh asserted that every frame fits. More widely, only the frame's 16 MiB limited what a peer could send, and a validator passes some of that on with more added, as it does a co-signer's tags.

**Fix.**
- A validator refuses a portion that is many times the usual size, or that reaches past its own snapshot, before it reads anything.
- Each kind of message has a longest length, which `validator/message_limits.cpp` checks before the message is decoded. A new kind gets the smallest by default.
- A follower logs no command that is longer than a sound leader would propose. An origin keeps one tag for each possible validator.
- A fetch of nullifiers sizes its window by the largest portion so far, so a giver cannot widen it with a small one.
- The mesh drops a frame that is too large, as it does when a queue is full.

**Cost.** None was measured. The check reads two bytes of each message.

**Left.** A snapshot, a run of seals and the list of updates grow with the ledger, so only the 256 MiB of a fragmented message limits them.

**Tests.** The three of `AGreedyPeer`, and `MeshTest.DropsAFrameThatIsTooLargeToSendAndGoesOn`. The simulator's liar now fills messages to the brim of a frame and asks for all nullifiers at once. All were seen to fail without the fix.

**The tester of the fix** compared the limits with the largest sound batches, acts and appends, and ran validators of 0.5 beside these. It found nothing.
