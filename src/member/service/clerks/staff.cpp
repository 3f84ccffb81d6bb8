#include "service/clerks/staff.h"

#include <algorithm>

namespace pledger::service {
namespace {

constexpr const char* kTable = "clerks.1";
constexpr const char* kSuspendedTable = "suspended_passwords.1";
constexpr const char* kFormerNamesTable = "clerks_former_names.1";

struct FormerName {
  std::string former;
  std::string present;
};

}  // namespace

Result<> Staff::load() {
  const auto stored = store_.list_as<Clerk>(kTable);
  PLEDGER_TRY(stored);
  for (Clerk clerk : *stored) {
    // Release 0.7 cleared such a clerk's credential in a restore, and would then give it a token.
    const auto suspended = store_.get_as<std::string>(kSuspendedTable, encode(clerk.name));
    PLEDGER_TRY(suspended);
    if (suspended->value_or("").starts_with(kSignOnCredential))
      clerk.password_hash = kSignOnCredential;
    if (clerk.signs_on()) clerk.token.reset();
    remember(clerk);
  }
  const auto names = store_.list_as<FormerName>(kFormerNamesTable);
  PLEDGER_TRY(names);
  for (const auto& [former, present] : *names) same_persons_.emplace(former, present);
  return {};
}

Result<> Staff::install(wallet::Storage& storage, const Clerk& clerk) {
  wallet::WriteBatch batch;
  batch.tables[kTable][encode(clerk.name)] = encode(clerk);
  return storage.apply_and_sync(batch);
}

Result<bool> Staff::has_any(wallet::Storage& storage) {
  return storage.list(kTable, {}).map([](const auto& rows) { return !rows.empty(); });
}

const Clerk* Staff::find(std::string_view name) const {
  const auto found = clerks_.find(name);
  return found == clerks_.end() ? nullptr : &found->second;
}

const Clerk* Staff::find(const TokenHash& token) const {
  const auto found = names_by_token_.find(token);
  return found == names_by_token_.end() ? nullptr : find(found->second);
}

Result<> Staff::check_add(const std::string& name) const {
  if (clerks_.contains(name)) return fail("name_taken", "a clerk already has this name");
  if (clerks_.size() >= kMaxClerks) return fail("too_large", "a wallet has at most 10,000 clerks");
  return {};
}

Result<> Staff::check_update(const Clerk& clerk) const {
  return clerk.can_act_as(Role::administer) ? Result<>{} : check_another_administers(clerk.name);
}

Result<> Staff::add(const Clerk& clerk) {
  return check_add(clerk.name).map([&] { save(clerk); });
}

Result<> Staff::update(const Clerk& clerk) {
  return check_update(clerk).map([&] { save(clerk); });
}

Result<> Staff::remove(const std::string& name) {
  PLEDGER_TRY(check_another_administers(name));
  store_.erase(kTable, encode(name));
  store_.erase(kSuspendedTable, encode(name));
  const std::scoped_lock lock(changing_);
  forget(name);
  return {};
}

void Staff::note_one_person(const std::string& former, const std::string& present) {
  const Bytes row = encode(FormerName{former, present});
  if (same_persons_.emplace(former, present).second) store_.put(kFormerNamesTable, row, row);
}

std::vector<std::string> Staff::suspend_all_but(std::string_view kept) {
  std::vector<std::string> names;
  for (const auto& [name, clerk] : ByName(clerks_)) {
    if (name == kept) continue;
    if (clerk.has_credential()) {
      store_.put(kSuspendedTable, encode(name), encode(clerk.password_hash));
    }
    save({name, clerk.roles, std::string(clerk.signs_on() ? kSignOnCredential : "")});
    names.push_back(name);
  }
  return names;
}

Result<std::vector<std::string>> Staff::awaiting_passwords() const {
  std::vector<std::string> names;
  for (const auto& [name, clerk] : clerks_) {
    const auto suspended = store_.get_as<std::string>(kSuspendedTable, encode(name));
    PLEDGER_TRY(suspended);
    if (*suspended && clerk.password_hash.empty()) names.push_back(name);
  }
  return names;
}

Result<> Staff::return_passwords() {
  for (auto [name, clerk] : ByName(clerks_)) {
    const auto suspended = store_.get_as<std::string>(kSuspendedTable, encode(name));
    PLEDGER_TRY(suspended);
    store_.erase(kSuspendedTable, encode(name));
    if (!clerk.has_credential()) clerk.password_hash = suspended->value_or("");
    save(clerk);
  }
  return {};
}

Result<> Staff::check_another_administers(const std::string& name) const {
  const bool another = std::ranges::any_of(clerks_, [&](const auto& named) {
    return named.first != name && !named.second.signs_on() &&
           named.second.can_act_as(Role::administer);
  });
  if (another) return {};
  return fail("last_administrator", "make another clerk an administrator first");
}

void Staff::save(const Clerk& clerk) {
  store_.put(kTable, encode(clerk.name), encode(clerk));
  remember(clerk);
}

void Staff::remember(const Clerk& clerk) {
  const std::scoped_lock lock(changing_);
  forget(clerk.name);
  clerks_[clerk.name] = clerk;
  if (clerk.token) names_by_token_[*clerk.token] = clerk.name;
}

void Staff::forget(const std::string& name) {
  const auto node = clerks_.extract(name);
  if (node && node.mapped().token) names_by_token_.erase(*node.mapped().token);
}

}  // namespace pledger::service
