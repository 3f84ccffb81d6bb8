#include "wallet/sync/certified_headers.h"

namespace pledger::wallet {

CertifiedHeaders::CertifiedHeaders(Loop& loop, Client& client, Task on_known, size_t stretch)
    : loop_(loop), client_(client), on_known_(std::move(on_known)), stretch_(stretch) {
  review();
}

std::optional<CertifiedHeaders::Known> CertifiedHeaders::find(ledger::SealNumber seal) {
  if (seal >= first_ && seal - first_ < hashes_.size())
    return Known{hashes_[seal - first_], backing_};
  if (!walk_ || seal < walk_->first || seal - walk_->first >= stretch_) begin(seal);
  return std::nullopt;
}

void CertifiedHeaders::begin(ledger::SealNumber first) {
  walk_ = Walk{first};
  has_moved_ = true;
  if (!headers_) {
    headers_.emplace(
        loop_, client_.feed_sources(), ledger::Part::scan, FileStream::AtEnd::poll,
        [this] { read(); }, &client_.seal_check());
    headers_->ask_for_headers();
  }
  headers_->seek(first);
  headers_->know(std::max(client_.newest_seal(), first));
  loop_.post(lifetime_.guard([this] { read(); }));
}

void CertifiedHeaders::read() {
  while (const std::optional<FeedFile> file = walk_ ? headers_->take() : std::nullopt) take(*file);
}

void CertifiedHeaders::take(const FeedFile& file) {
  const ledger::SealHeader header = ledger::read_header(file.bytes).value();
  const ledger::SealHash hash = hash_of(header);
  const uint64_t count = header.number + 1 - walk_->first;
  const auto end = ends_.find(header.number);
  if ((count > 1 && header.previous != walk_->last_hash) ||
      (end != ends_.end() && end->second.hash != hash)) {
    // Either this header or an earlier one is false.
    const bool is_certified = file.backing->certifies(header.number);
    client_.seal_check().doubt(is_certified ? walk_->last_signer : file.backing->signer);
    headers_->reject(is_certified ? header.number - 1 : header.number);
    return begin(walk_->first);
  }
  has_moved_ = true;
  walk_->last_hash = hash;
  walk_->last_signer = file.backing->signer;
  if (count <= stretch_) {
    walk_->hashes.push_back(hash);
  } else if (count % stretch_ == 0) {
    walk_->ends[header.number] = hash;
  }
  if (end != ends_.end()) return finish(end->second.backing);
  if (file.backing->certifies(header.number)) finish(file.backing);
}

void CertifiedHeaders::finish(const std::shared_ptr<const Backing>& backing) {
  first_ = walk_->first;
  hashes_ = std::move(walk_->hashes);
  backing_ = backing;
  for (const auto& [seal, hash] : walk_->ends) ends_[seal] = {hash, backing_};
  walk_.reset();
  loop_.post(lifetime_.guard([this] {
    if (!walk_) headers_.reset();
    on_known_();
  }));
}

// A sound source gives the ledger's newest seal with a certificate. So a walk that has stopped at
// the ledger's end without one may have taken a false header.
void CertifiedHeaders::review() {
  if (walk_) {
    const bool is_at_end = headers_->next() > client_.newest_seal();
    if (!std::exchange(has_moved_, false) && is_at_end) begin(walk_->first);
    headers_->know(client_.newest_seal());
  }
  loop_.after(kTimeout, lifetime_.guard([this] { review(); }));
}

}  // namespace pledger::wallet
