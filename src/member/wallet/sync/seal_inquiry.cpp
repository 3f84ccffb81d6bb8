#include "wallet/sync/seal_inquiry.h"

#include <spdlog/spdlog.h>

#include "ledger/seal_file.h"
#include "ledger/system_fields.h"
#include "protocol/second_word.h"

namespace pledger::wallet {

SealInquiry::SealInquiry(Loop& loop, Client& client, const ledger::SealHeader& header,
                         const Error& fault, Callback<bool> done)
    : loop_(loop),
      client_(client),
      header_(header),
      is_last_readable_(fault.code == ledger::kNeedsUpgrade),
      done_(std::move(done)),
      scans_(
          loop, client.feed_sources(), ledger::Part::scan, FileStream::AtEnd::poll,
          [this] { read(); }, &client.seal_check()) {
  spdlog::warn("looking for a certificate of seal {}, which would stop this wallet: {}",
               header.number, fault.message);
  review();
}

void SealInquiry::read() {
  while (const std::optional<FeedFile> file = done_ ? scans_.take() : std::nullopt) {
    const ledger::SealHeader header = ledger::read_header(file->bytes).value();
    const bool is_first = header.number == header_.number;
    if (is_first ? header != header_ : header.previous != last_hash_) return end(false);
    if (file->backing->certifies(header.number)) return end(true);
    if (is_first) signers_.insert(static_cast<ledger::ValidatorId>(file->backing->signer));
    last_hash_ = ledger::hash_of(header);
    has_moved_ = !is_first || has_moved_;
  }
}

// When no more seals come it begins again, since the last may have got its certificate meanwhile,
// and a relay asks another validator for a seal that is wanted again.
void SealInquiry::review() {
  if (!done_) return;
  if (!std::exchange(has_moved_, false)) {
    // No later certificate may be in a form that this release reads.
    if (is_last_readable_ && protocol::has_second_word(*client_.validators().set(), signers_))
      return end(true);
    scans_.seek(header_.number);
  }
  scans_.know(std::max(client_.newest_seal(), header_.number));
  loop_.after(kTimeout, lifetime_.guard([this] { review(); }));
}

void SealInquiry::end(bool is_true) {
  loop_.post(lifetime_.guard(std::bind_front(std::exchange(done_, nullptr), is_true)));
}

}  // namespace pledger::wallet
