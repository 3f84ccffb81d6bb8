#pragma once

#include <map>
#include <mutex>
#include <set>

#include "service/clerks/clerk.h"
#include "wallet/store/store.h"

namespace pledger::service {

// A wallet's clerks, kept in its store. It never lets the last administrator go who
// needs no identity provider.
// Used from the wallet's loop, except for `copy_of`.
class Staff {
 public:
  static constexpr size_t kMaxClerks = 10'000;
  using ByName = std::map<std::string, Clerk, std::less<>>;

  explicit Staff(wallet::Store& store) : store_(store) {}
  Result<> load();

  // Writes a clerk into the storage of a wallet that is not running.
  static Result<> install(wallet::Storage& storage, const Clerk& clerk);

  static Result<bool> has_any(wallet::Storage& storage);

  const ByName& all() const { return clerks_; }
  // Each returns null for a stranger. A change to the staff invalidates the pointer.
  const Clerk* find(std::string_view name) const;
  const Clerk* find(const TokenHash& token) const;
  // The same, for any thread.
  template <class Key>
  std::optional<Clerk> copy_of(const Key& key) const {
    const std::scoped_lock lock(changing_);
    const Clerk* clerk = find(key);
    return clerk != nullptr ? std::optional(*clerk) : std::nullopt;
  }

  // Whether the changes below would succeed. A clerk who is removed is left with no roles.
  Result<> check_add(const std::string& name) const;
  Result<> check_update(const Clerk& clerk) const;

  Result<> add(const Clerk& clerk);
  Result<> update(const Clerk& clerk);
  Result<> remove(const std::string& name);

  // One person has been the clerk `former`, and is now `present`.
  void note_one_person(const std::string& former, const std::string& present);
  bool is_one_person(const std::string& former, const std::string& present) const {
    return same_persons_.contains({former, present});
  }

  // Ends the other clerks' tokens and sets their passwords aside. Returns their names. A clerk
  // who signs on stays one, with a credential that is nobody's.
  std::vector<std::string> suspend_all_but(std::string_view kept);
  // Gives each password back, unless its clerk has been removed or given another.
  Result<> return_passwords();
  Result<std::vector<std::string>> awaiting_passwords() const;  // Those whom that would let in.

 private:
  Result<> check_another_administers(const std::string& name) const;
  void save(const Clerk& clerk);
  void remember(const Clerk& clerk);
  void forget(const std::string& name);

  wallet::Store& store_;
  mutable std::mutex changing_;
  ByName clerks_;
  std::map<TokenHash, std::string> names_by_token_;
  std::set<std::pair<std::string, std::string>> same_persons_;
};

}  // namespace pledger::service
