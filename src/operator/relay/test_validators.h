#pragma once

#include <memory>
#include <mutex>

#include "crypto/random.h"
#include "fanout/seal_replies.h"
#include "ledger/sample_recovery.h"
#include "net/address.h"
#include "protocol/feed_signature.h"
#include "protocol/summary_base.h"

namespace pledger::relay {

// The feed and the probe, as stand-ins for validators serve them. Any thread may use it.
class TestValidators {
 public:
  explicit TestValidators(uint32_t count) {
    for (uint32_t id = 0; id < count; ++id) {
      ledger::ValidatorInfo& info = charter.validators.emplace_back();
      info.name = info.operator_name = std::to_string(id);
      info.signer = signers_.emplace_back(crypto::random_key()).key();
      info.envelope.bytes[0] = static_cast<uint8_t>(id);
    }
  }

  // Returns its number.
  ledger::SealNumber close_seal(size_t rows = 0) {
    const std::scoped_lock lock(mutex_);
    for (; rows > 0; --rows)
      chain_->submit(ledger::sample::transaction(chain_->ledger.end(), chain_->anchor()));
    chain_->seals.push_back(chain_->ledger.seal({chain_->seals.size(), term_}, 1, true).value());
    return chain_->seals.size();
  }

  // Changes to a rival history that the same validators sign, or back again.
  void switch_history() {
    const std::scoped_lock lock(mutex_);
    std::swap(chain_, rival_);
    term_ = term_ == 1 ? 2 : 1;
    if (!chain_) chain_ = std::make_unique<ledger::sample::Chain>();
  }

  ledger::SealFiles files_of(ledger::SealNumber seal) const {
    const std::scoped_lock lock(mutex_);
    return chain_->seals.at(seal - 1).files;
  }

  // Not while another thread closes a seal.
  ledger::Summary summary_of(ledger::SealNumber first, ledger::SealNumber last) const {
    const auto single = [&](ledger::SealNumber number) {
      const auto& [header, files, frontier] = chain_->seals.at(number - 1);
      return ledger::summary_of(header, read_packed_scan(header, files.front(), nullptr).value(),
                                before(number).header.end);
    };
    ledger::Summary summary = single(first);
    while (summary.header.number < last) summary.append(single(summary.header.number + 1));
    return summary;
  }

  // The founders' set, after an update that takes the vote from the last of them.
  ledger::SharedSet with_the_last_leaving() const {
    const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(charter);
    const ledger::ValidatorIds rest(founders->members().begin(), founders->members().end() - 1);
    return after({0, {}, founders->members(), rest});
  }

  // The founders' set, after an update that adds a voter.
  ledger::SharedSet with_a_joiner_at(const net::Address& address, std::string authority_pem) const {
    ledger::ValidatorIds all = ledger::ValidatorSet::of_founders(charter)->members();
    all.push_back(static_cast<ledger::ValidatorId>(all.size()));
    ledger::Joiner joiner{.client_address = to_string(address)};
    joiner.info.authority_pem = std::move(authority_pem);
    return after({0, {joiner}, all, all});
  }

  // The founders' set, after a recovery that keeps that seal and the first two of them.
  ledger::SharedSet recovered_at(ledger::SealNumber seal) const {
    const std::scoped_lock lock(mutex_);
    const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(charter);
    const ledger::SealHeader& kept = chain_->seals.at(seal - 1).header;
    return advanced(founders,
                    std::array{ledger::sample::recovery(*founders, signers_, kept, {0, 1})});
  }

  // None if the path is of neither. `alter` changes each seal's files before they are signed.
  std::optional<net::HttpReply> answer(
      uint32_t id, std::string_view path,
      const std::function<void(ledger::SealFiles&)>& alter = nullptr) const {
    const std::scoped_lock lock(mutex_);
    const ledger::SealNumber last = chain_->seals.size();
    if (path == protocol::kNewestSealPath)
      return net::make_reply(200, "text/plain", std::to_string(last));
    if (protocol::parse_updates_path(path)) return net::HttpReply{};
    const auto range = protocol::parse_feed_path(path);
    if (!range) return std::nullopt;
    if (range->first > last) return net::HttpReply{204};
    if (range->is_summary) return summary_reply(id, *range);
    Bytes body;
    ledger::SealHeader header;
    Bytes certificate;
    for (auto seal = range->first; seal <= last && seal < range->first + range->count; ++seal) {
      ledger::SealFiles files = chain_->seals[seal - 1].files;
      if (alter) alter(files);
      header = ledger::read_header(files.front()).value();
      if (seal % certifies_every == 0 || seal == last) certificate = certify(seal, header);
      fanout::append_file(body, *range, files[index_of(range->part)]);
    }
    if (range->with_certificate) protocol::append_feed_file(body, certificate);
    return fanout::seals_reply({net::share(std::move(body))}, false,
                               protocol::sign_feed(id, signers_[id], header));
  }

  ledger::Charter charter{.name = "test", .verifiers = 1};
  ledger::SealNumber certifies_every = 1;  // And the newest.
  ledger::SharedSet certifiers;            // Null for the founders.
  std::function<void(uint32_t id, ledger::Summary&)> alter_summary;

 private:
  ledger::Sealed before(ledger::SealNumber seal) const {
    return seal == 1 ? ledger::Sealed{} : chain_->seals.at(seal - 2);
  }

  net::HttpReply summary_reply(uint32_t id, const protocol::FeedRange& range) const {
    const ledger::SealNumber last = std::min(range.first + range.count - 1, chain_->seals.size());
    ledger::Summary summary = summary_of(range.first, last);
    if (alter_summary) alter_summary(id, summary);
    Bytes body;
    protocol::append_feed_file(body, encode_summary(summary));
    if (range.with_certificate) protocol::append_feed_file(body, certify(last, summary.header));
    net::HttpReply reply =
        fanout::seals_reply({net::share(std::move(body))}, false,
                            protocol::sign_feed(id, signers_[id], summary.header));
    const ledger::Sealed base = before(range.first);
    reply.headers.emplace_back(
        protocol::kSummaryBaseHeader,
        protocol::write_summary_base(base.header.outlines, cover_of(base.frontier)));
    return reply;
  }

  // It names `claimed`, but the signatures are of the true seal.
  Bytes certify(ledger::SealNumber seal, const ledger::SealHeader& claimed) const {
    const ledger::SharedSet set =
        certifiers ? certifiers : ledger::ValidatorSet::of_founders(charter);
    ledger::Certificate certificate =
        ledger::sample::certificate(*set, signers_, chain_->seals[seal - 1].header);
    certificate.seal.hash = hash_of(claimed);
    return encode_certificate(certificate);
  }

  ledger::SharedSet after(ledger::SetUpdate update) const {
    const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(charter);
    ledger::SignedUpdate made{std::move(update)};
    for (const ledger::ValidatorId id : founders->members()) {
      made.signatures.push_back({id, signers_[id].sign(hash_of(founders->ledger(), made.update))});
    }
    return advanced(founders, std::array{made});
  }

  mutable std::mutex mutex_;
  std::deque<crypto::Signer> signers_;
  std::unique_ptr<ledger::sample::Chain> chain_ = std::make_unique<ledger::sample::Chain>();
  std::unique_ptr<ledger::sample::Chain> rival_;
  uint64_t term_ = 1;
};

}  // namespace pledger::relay
