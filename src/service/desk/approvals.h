#pragma once

#include <map>

#include "service/desk/ticket.h"
#include "wallet/store/store.h"

namespace pledger::service {

// The amount above which a second clerk must approve, and the requests that wait for one.
class Approvals {
 public:
  explicit Approvals(wallet::Store& store) : store_(store) {}
  Result<> load();

  const std::optional<notes::Amount>& threshold() const { return threshold_; }
  // Requests that already wait go on waiting.
  void set_threshold(std::optional<notes::Amount> threshold);

  // Removes it from the storage of a wallet that is not running.
  static Result<> remove_threshold(wallet::Storage& storage);

  const std::map<uint64_t, Held>& waiting() const { return waiting_; }  // By sequence.
  const Held* find_waiting(const RequestKey& key) const;
  // The last rejection under this key, even if it has been entered again since.
  Result<std::optional<Held>> find_rejected(const RequestKey& key) const;

  const Held& hold(Held held);
  // These two take a key that waits.
  Held release(const RequestKey& key);
  Held reject(const RequestKey& key, const std::string& clerk);

 private:
  const Held& remember(Held held);

  wallet::Store& store_;
  std::optional<notes::Amount> threshold_;
  std::map<uint64_t, Held> waiting_;
  std::map<RequestKey, uint64_t> sequences_;
};

inline bool needs_approval(notes::Amount amount, const std::optional<notes::Amount>& threshold) {
  return threshold && amount > *threshold;
}

}  // namespace pledger::service
