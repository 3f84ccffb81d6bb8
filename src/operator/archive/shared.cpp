#include "archive/shared.h"

#include <spdlog/spdlog.h>

#include "chain/feed.h"
#include "discovery/discovery.h"

namespace pledger::archive {

Shared::Shared(Config given, ledger::Genesis founding, std::shared_ptr<Contents> opened)
    : config(std::move(given)),
      genesis(std::move(founding)),
      contents(std::move(opened)),
      survey(config.validators, contents->validators()),
      notes_(load_notes(config)) {
  for (const net::Address& address : config.archives)
    other_archives_.push_back(chain::open_feed(address, discovery::trust_anyone()));
}

chain::Sources Shared::sources_with(ledger::ValidatorId validator, Duration longest_silence) const {
  chain::Sources sources;
  if (const ledger::SharedSet set = contents->validators(); set->is_member(validator)) {
    sources.push_back(chain::open_feed(survey.address_of(*set, validator),
                                       discovery::trust_anyone(), longest_silence));
  }
  sources.insert(sources.end(), other_archives_.begin(), other_archives_.end());
  return sources;
}

Notes Shared::notes() const {
  const std::lock_guard lock(mutex_);
  return notes_;
}

void Shared::change_notes(const std::function<void(Notes&)>& change) {
  const std::lock_guard lock(mutex_);
  change(notes_);
  std::ignore = save_notes(config, notes_);
}

ledger::CodedHistory Shared::coded() const {
  const std::lock_guard lock(mutex_);
  return coded_;
}

void Shared::set_coded(const ledger::CodedHistory& coded) {
  const std::lock_guard lock(mutex_);
  coded_ = coded;
}

void rest(const std::stop_token& stop, Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
}

void Complaints::note(std::string_view task, const Error& error) {
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(last_code_, error.code) == error.code && now < next_at_) return;
  next_at_ = now + std::chrono::minutes(1);
  spdlog::warn("cannot {} for now: {}", task, error.message);
}

}  // namespace pledger::archive
