// A bank *watermarks* the hint of each row to an exporter with the most that the row takes from
// that exporter's line. So a light wallet can tell that a draw is covered before it has read its
// mail.
//
// The watermark's code is in the low bits of the hint's own part, under a mask that only the pair
// can work out. Nobody searches for a bank's own part, so those bits are free. From format 4 the
// relation puts the code there. In format 3 the bank's wallet searches for a counter that gives it.
#pragma once

#include "notes/amount.h"
#include "notes/hints.h"

namespace pledger::notes {

constexpr bool enforces_watermarks(ledger::Format format) { return format >= ledger::Format::v4; }

// In format 3, one hint in 128 bears a watermark by chance. So many in a row show that their sender
// watermarks.
inline constexpr size_t kWatermarksThatConvince = 5;

class Watermark {
 public:
  // For the row that has this counter in the channel with this key.
  Watermark(const TagKey& pairs_key, ledger::SealNumber anchor, uint32_t peer_counter,
            Amount most_cut);

  // The own part, with this watermark in it.
  ledger::Hint::Part on(ledger::Hint::Part own) const;

  // A counter that gives the sender's own part this watermark, and is none of the sorted `taken`.
  // The search begins at `start`. About 16 will do, so it all but never fails.
  std::optional<uint16_t> own_counter(const TagKey& own_key, uint16_t start,
                                      std::span<const uint16_t> taken) const;

 private:
  ledger::SealNumber anchor_;
  ledger::Hint::Part low_bits_;
};

// The watermarked amount, rounded up to a power of four cents or to kMaxAmount. None if the hint
// bears no watermark, or is not of this channel.
std::optional<Amount> read_watermark(const TagKey& pairs_key, ledger::SealNumber seal,
                                     const ledger::Hint& hint);

}  // namespace pledger::notes
