#include "host/roster.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/clocks.h"
#include "base/parallel.h"
#include "crypto/random.h"
#include "host/register.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using Flag = MemberFolder::Flag;

const Error kNoSuchMember{"not_found", "no member of this host has this label"};

notes::Address address_from(const notes::Seed& seed) {
  return notes::address_of(notes::viewing_key(notes::spending_key(seed)));
}

// Release 0.5 recorded a removal only by setting the member's folder aside. A restore did that too,
// so a wallet counts only if no folder that is in use, or half made, may be its own.
Result<std::vector<Endings::Wallet>> unrecorded_removals(const fs::path& members,
                                                         const notes::Seed& host_seed) {
  std::vector<std::pair<Endings::Wallet, notes::Address>> aside;
  std::set<std::pair<std::string, notes::Address>> in_use;
  std::set<Bytes> sealed_in_use;
  std::set<std::string> unreadable;
  std::error_code error;
  for (fs::directory_iterator entry(members, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::string label = name.substr(0, name.find('.'));
    if (!check_label(label)) continue;
    const auto its = MemberSeed::read(entry->path() / "data", host_seed).value_or(std::nullopt);
    if (name.starts_with(label + ".until-")) {
      if (its) aside.emplace_back(Endings::Wallet{label, its->sealed}, address_from(its->seed));
    } else if (its) {
      in_use.emplace(label, address_from(its->seed));
      sealed_in_use.insert(its->sealed);
    } else {
      unreadable.insert(label);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return fail("io", "cannot read " + members.string() + ": " + error.message());
  std::vector<Endings::Wallet> removed;
  for (const auto& [wallet, address] : aside) {
    if (in_use.contains({wallet.label, address}) || unreadable.contains(wallet.label)) continue;
    if (!sealed_in_use.contains(wallet.sealed_seed)) removed.push_back(wallet);
  }
  return removed;
}

}  // namespace

Result<> Roster::load() {
  PLEDGER_TRY(endings_.load());
  if (premises_.data.of_group() == nullptr)
    PLEDGER_TRY(MemberFolder::finish_replacements(premises_.data.root()));
  // Its copy also shows whose the backup folder is.
  if (endings_.file().sealed()->empty()) {
    const auto earlier = unrecorded_removals(premises_.config.common.data / kMembersFolder,
                                             premises_.materials.seed);
    PLEDGER_TRY(earlier);
    PLEDGER_TRY(endings_.change([&](Endings& endings) { endings.removed = *earlier; }));
  }
  const auto labels = premises_.data.labels();
  PLEDGER_TRY(labels);
  struct Found {
    std::string label;
    Result<Arrival> arrival;
    std::optional<int64_t> last_write;
  };
  std::vector<Found> all(labels->size());
  for_each_index(all.size(), premises_.threads, [&](size_t index) {
    const std::string& label = (*labels)[index];
    all[index] = {label, read_arrival(label), folder_of(label).last_write()};
  });
  // Wallets wake in about this order. One that has work and no flag was among the last to
  // write.
  std::ranges::stable_sort(all, std::greater(), &Found::last_write);
  // The rest is all under locks, for which several threads would only queue.
  for (Found& found : all) (void)seat(found.label, std::move(found.arrival));
  is_loaded_ = true;
  return {};
}

MemberFolder Roster::folder_of(const std::string& label) const {
  return {premises_.config, premises_.materials.seed, label, premises_.data};
}

std::unique_lock<std::mutex> Roster::turn_of(const std::string& label) {
  std::unique_lock lock(mutex_);
  std::mutex& turn = turns_[label];
  lock.unlock();
  return std::unique_lock(turn);
}

Result<> Roster::claim(const notes::Address& address) {
  const std::scoped_lock lock(mutex_);
  if (addresses_.insert(address).second) return {};
  return fail("name_taken", "another member of this host has this seed");
}

void Roster::release(const notes::Seed& seed) {
  const std::scoped_lock lock(mutex_);
  addresses_.erase(address_from(seed));
}

Result<Roster::Arrival> Roster::read_arrival(const std::string& label) const {
  return folder_of(label).read_seed().map(std::bind_front(&Roster::arrival_of, this, label));
}

Roster::Arrival Roster::arrival_of(const std::string& label, const MemberSeed& own) const {
  const auto account = std::make_shared<Account>(premises_.config, label, folder_of(label), own);
  const bool was_awake = account->folder.is_set(Flag::awake);
  if (account->folder.is_set(Flag::changed)) {
    account->changes = 1;
  } else if (was_awake) {
    account->note_change();
  }
  return {account, Tenant::member_for(premises_, account, make_plugins_), was_awake};
}

// A member that it cannot seat is listed as unreadable. A crash may have cut a removal short.
Result<> Roster::seat(const std::string& label, Result<Arrival> arrival) {
  Result<> seated = std::move(arrival).and_then([&](Arrival&& own) {
    const Account& account = *own.account;
    if (endings_.get()->has_wallet(account.sealed_seed)) return account.folder.set_aside();
    return claim(address_of(account.key)).map([&] { seat_claimed(std::move(own)); });
  });
  if (seated) return seated;
  spdlog::error("member {}: {}", label, seated.error().message);
  const std::scoped_lock lock(mutex_);
  unreadable_[label] = seated.error();
  return seated;
}

Account::Ptr Roster::seat_claimed(Arrival arrival) {
  auto& [account, member, was_awake] = arrival;
  Host& host = *premises_.host;
  const bool is_urgent = is_loaded_ || member.was_busy;
  account->seat = host.add(std::move(member), seated_++ % host.lanes());
  if (was_awake) is_urgent ? host.wake(account->seat) : host.wake_at_leisure(account->seat);
  const std::scoped_lock lock(mutex_);
  unreadable_.erase(account->label);
  return accounts_[account->label] = account;
}

Account::Ptr Roster::find(std::string_view label) const {
  const std::shared_lock lock(mutex_);
  const auto found = accounts_.find(label);
  return found == accounts_.end() ? nullptr : found->second;
}

std::vector<Account::Ptr> Roster::all() const {
  const std::shared_lock lock(mutex_);
  const auto accounts = std::views::values(accounts_);
  return {accounts.begin(), accounts.end()};
}

std::map<std::string, Error> Roster::unreadable() const {
  const std::shared_lock lock(mutex_);
  return unreadable_;
}

Result<Account::Ptr> Roster::add(const std::string& label, const notes::Seed& seed,
                                 const service::Clerk& administrator,
                                 const std::filesystem::path& store) {
  PLEDGER_TRY(check_label(label));
  const auto head = premises_.head();
  PLEDGER_TRY(head);
  const notes::Member* member = (*head)->registry().find(address_from(seed));
  if (member != nullptr && member->role == notes::Role::bank)
    return fail("not_allowed", "this is a bank's seed, and a host holds no bank's wallet");
  const auto turn = turn_of(label);
  PLEDGER_TRY(claim(address_from(seed)));
  const service::Repair first{.administrator = administrator,
                              .is_restore = !store.empty(),
                              .issued_at = (*head)->header.end};
  const Result<MemberSeed> made =
      folder_of(label).create(seed, first, store, id_of(premises_.materials.charter));
  if (!made) release(seed);
  return made.map([&](const MemberSeed& own) { return seat_claimed(arrival_of(label, own)); });
}

void Roster::shut(const Account& account, Error why) {
  // Its last small files are then written too.
  const auto closed = std::make_shared<std::promise<void>>();
  premises_.host->shut(account.seat, std::move(why), [this, closed] {
    premises_.in_order.run([closed] { closed->set_value(); });
  });
  closed->get_future().wait();
}

Result<bool> Roster::restore(const std::string& label) {
  PLEDGER_TRY(check_label(label));
  const auto turn = turn_of(label);
  PLEDGER_TRY(check_group_cannot_serve(label));
  return restore_in_turn(label);
}

// A restore replaces the store on all three machines. So it needs the group's word that the store
// is lost, or a store that is whole and that its wallet still cannot run on.
Result<> Roster::check_group_cannot_serve(const std::string& label) const {
  Register* group = premises_.data.of_group();
  if (group == nullptr || !group->placement_of(label)) return {};
  const auto refusal = [](const std::string& why) {
    return fail("not_allowed",
                "nothing was changed, since a restore would replace this member's "
                "store on all three machines, and " +
                    why);
  };
  const auto lent = group->borrow(label);
  if (!lent && lent.error().message == kStoreIsLost.message) return {};
  if (!lent && lent.error().message == kStoreIsOutOfReach.message) {
    return refusal(
        "it may be sound at one that is down, or that cannot read or write it. Start, mend or "
        "replace that machine");
  }
  if (!lent && lent.error().message != kStoreIsComing.message) return fail(lent.error());
  if (!lent || (*lent)->damage())
    return refusal("the leader is fetching it from another. Wait until its problem has changed");
  const Account::Ptr account = find(label);
  if (!account) return {};  // Its seed cannot be read.
  const std::scoped_lock lock(account->mutex);
  const std::optional<Error>& problem = account->problem;
  if (problem && problem->message != kStoreIsLost.message &&
      (problem->code == "storage" || problem->code == "internal")) {
    return {};
  }
  return refusal("that store is whole");
}

Result<> Roster::bring_back(const std::string& label) {
  const auto turn = turn_of(label);
  const MemberFolder folder = folder_of(label);
  if (folder.exists() || find(label)) return {};
  const auto wallet = folder.wallet_in_backups(*endings_.get());
  PLEDGER_TRY(wallet);
  if (!*wallet) return {};
  PLEDGER_TRY(restore_in_turn(label));
  spdlog::warn("member {}: only the backup folder had it, so it has been restored", label);
  return {};
}

Result<bool> Roster::restore_in_turn(const std::string& label) {
  const Account::Ptr account = find(label);
  const MemberFolder folder = folder_of(label);
  std::optional<MemberSeed> seed;
  if (account) {
    seed.emplace(account->seed, account->sealed_seed);
    shut(*account, {"catching_up", "the host is restoring this wallet"});
  } else if (const auto own = folder.read_seed()) {
    seed.emplace(*own);
  }
  const auto restored = folder.restore(seed, *endings_.get());
  if (account) {
    const std::optional<uint64_t> last_backup_ms = folder.last_backup_ms();
    const std::scoped_lock lock(account->mutex);
    account->last_backup_ms = last_backup_ms;
    if (restored) account->problem = account->saved_problem();
    premises_.host->let_in(account->seat);
  }
  if (!restored) return fail(restored.error().code == "removed" ? kNoSuchMember : restored.error());
  for (const std::string& name : restored->passed_over)
    spdlog::warn("member {}: its backup {} is damaged, and was passed over", label, name);
  if (!account) PLEDGER_TRY(seat(label));
  return restored->is_from_backup;
}

// It counts once it is recorded. The backup round sets the backups aside, whenever it meets them.
Result<> Roster::remove(const std::string& label) {
  const auto turn = turn_of(label);
  const Account::Ptr account = find(label);
  const auto doubtful = in_doubt();
  if (!has(label) && !doubtful->contains(label)) return fail(kNoSuchMember);
  const Bytes sealed_seed = account      ? account->sealed_seed
                            : has(label) ? Bytes()
                                         : doubtful->at(label);
  PLEDGER_TRY(endings_.change(
      [&](Endings& endings) { endings.removed.push_back({label, sealed_seed, wall_clock_ms()}); }));
  return unseat(label);
}

Result<> Roster::repeat_removal(const Endings::Wallet& wallet) {
  const std::string& label = wallet.label;
  const auto turn = turn_of(label);
  const Account::Ptr account = find(label);
  bool is_here = account && account->sealed_seed == wallet.sealed_seed;
  if (account && wallet.sealed_seed.empty())
    is_here = account->folder.last_backup_ms().value_or(UINT64_MAX) <= wallet.removed_ms;
  PLEDGER_TRY(endings_.change([&](Endings& endings) {
    endings.removed.push_back(wallet);
    if (is_here && wallet.sealed_seed.empty())
      endings.removed.push_back({label, account->sealed_seed, wallet.removed_ms});
  }));
  if (!is_here) return {};
  spdlog::warn("member {}: the backup folder shows that it was removed", label);
  return unseat(label);
}

Result<> Roster::unseat(const std::string& label) {
  const Account::Ptr account = find(label);
  if (account) {
    shut(*account, kNoSuchMember);
    premises_.host->forget(account->seat);
    release(account->seed);
  }
  Result<> is_aside = folder_of(label).set_aside();
  const std::scoped_lock lock(mutex_);
  accounts_.erase(label);
  unreadable_.erase(label);
  if (!is_aside) unreadable_[label] = is_aside.error();
  return is_aside;
}

Result<> Roster::restart(const std::string& label) {
  const auto turn = turn_of(label);
  const Account::Ptr account = find(label);
  if (!account) return is_unreadable(label) ? seat(label) : fail(kNoSuchMember);
  shut(*account, {"catching_up", "the host is restarting this wallet"});
  premises_.host->let_in(account->seat);
  return {};
}

void Roster::repair(const std::string& label, service::Repair repair,
                    std::unique_ptr<service::Channel> channel) {
  const Account::Ptr account = find(label);
  const auto head = account ? premises_.head() : fail(kNoSuchMember);
  if (!head) return channel->send(service::error_reply(head.error()));
  repair.id = crypto::random<decltype(repair.id)>();
  repair.issued_at = (*head)->header.end;
  Tenant::visit(premises_, *account,
                [=, channel = std::move(channel)](const Result<Tenant*>& tenant) mutable {
                  if (!tenant) return channel->send(service::error_reply(tenant.error()));
                  (*tenant)->service().repair(repair, std::move(channel));
                  account->note_change();
                });
}

}  // namespace pledger::host
