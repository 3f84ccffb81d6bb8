#include "wallet/link/known_validators.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"
#include "wallet/link/times.h"

namespace pledger::wallet {

std::shared_ptr<const KnownValidators> KnownValidators::of(const ledger::Charter& charter) {
  return std::make_shared<KnownValidators>(ledger::id_of(charter),
                                           ledger::ValidatorSet::of_founders(charter));
}

ledger::SharedSet KnownValidators::set() const {
  const std::scoped_lock lock(mutex_);
  return set_;
}

void KnownValidators::adopt(ledger::SharedSet newer) const {
  const std::scoped_lock lock(mutex_);
  if (newer->version() <= set_->version()) return;
  set_ = std::move(newer);
  obstacle_.reset();
}

Result<> KnownValidators::learn(const ledger::Fields& fields) const {
  learn(updates_in(fields, set()->version()));
  return check_next_update(*set(), fields);
}

void KnownValidators::learn(std::span<const ledger::SignedUpdate> updates) const {
  adopt(after_hearing(set(), updates, grounds()));
}

ledger::Grounds KnownValidators::grounds() const {
  const std::scoped_lock lock(mutex_);
  return grounds_;
}

void KnownValidators::recall(std::span<const ledger::SignedUpdate> updates,
                             const ledger::Grounds& kept) const {
  if (updates.empty()) return;
  learn(updates);
  const std::scoped_lock lock(mutex_);
  if (!grounds_.governors) grounds_.governors = kept.governors;
  grounds_.first_version =
      std::max(grounds_.first_version, kept.beginning_with(*set_).first_version);
}

void KnownValidators::note_governors(const ledger::GovernorsHash& governors) const {
  const std::scoped_lock lock(mutex_);
  grounds_.governors = governors;
}

void KnownValidators::ask(Transport& transport, uint32_t source, Instant now) const {
  {
    const std::scoped_lock lock(mutex_);
    if (now < next_ask_) return;
    next_ask_ = now + kStall;
  }
  transport.get_updates(source, set()->version(), kTimeout,
                        [self = shared_from_this()](const Response& response) {
                          if (response.status == Response::kOk) self->on_answer(response.body);
                        });
}

void KnownValidators::on_answer(ByteView answer) const {
  const auto updates = ledger::decode_updates(answer);
  if (updates) learn(*updates);
  const std::scoped_lock lock(mutex_);
  if (updates || updates.error().code != ledger::kNeedsUpgrade) return obstacle_.reset();
  if (!obstacle_) spdlog::error("a relay says that {}", updates.error().message);
  obstacle_ = updates.error();
}

std::optional<Error> KnownValidators::obstacle() const {
  const std::scoped_lock lock(mutex_);
  return obstacle_;
}

}  // namespace pledger::wallet
