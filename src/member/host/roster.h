// The host's members.
#pragma once

#include <shared_mutex>

#include "host/tenant.h"

namespace pledger::host {

class Roster {
 public:
  Roster(Premises& premises, MakePlugins make_plugins)
      : premises_(premises), make_plugins_(std::move(make_plugins)) {}

  // Adds each member in the data folder to the host, which must not have started.
  Result<> load();

  // These are thread-safe.
  Account::Ptr find(std::string_view label) const;  // Or null.
  std::vector<Account::Ptr> all() const;
  // The members whose seeds cannot be read, which therefore have no account.
  std::map<std::string, Error> unreadable() const;
  bool is_unreadable(const std::string& label) const { return unreadable().contains(label); }
  bool has(const std::string& label) const { return find(label) || is_unreadable(label); }
  SavedEndings& endings() { return endings_; }
  // The sealed seeds of wallets that only the backups have, and that may have been removed. The
  // operator restores or removes each.
  using InDoubt = std::map<std::string, Bytes>;
  std::shared_ptr<const InDoubt> in_doubt() const { return in_doubt_.get(); }
  void set_in_doubt(InDoubt wallets) { in_doubt_.set(std::move(wallets)); }

  // The rest block.
  // See MemberFolder for the first three.
  Result<Account::Ptr> add(const std::string& label, const notes::Seed& seed,
                           const service::Clerk& administrator,
                           const std::filesystem::path& store = {});
  Result<bool> restore(const std::string& label);
  Result<> remove(const std::string& label);
  Result<> restart(const std::string& label);
  // These two take in what the backup folder knows, and do nothing if the host knows better.
  Result<> repeat_removal(const Endings::Wallet& wallet);
  Result<> bring_back(const std::string& label);
  // Dates the repair, and answers as service::Service::repair does.
  void repair(const std::string& label, service::Repair repair,
              std::unique_ptr<service::Channel> channel);
  MemberFolder folder_of(const std::string& label) const;

 private:
  // All that seating a member reads from its folder.
  struct Arrival {
    Account::Ptr account;
    Member member;
    bool was_awake = false;
  };

  std::unique_lock<std::mutex> turn_of(const std::string& label);
  Result<> check_group_cannot_serve(const std::string& label) const;
  Result<bool> restore_in_turn(const std::string& label);
  Result<> unseat(const std::string& label);
  Result<> seat(const std::string& label) { return seat(label, read_arrival(label)); }
  Result<> seat(const std::string& label, Result<Arrival> arrival);
  Result<Arrival> read_arrival(const std::string& label) const;
  Arrival arrival_of(const std::string& label, const MemberSeed& own) const;
  Result<> claim(const notes::Address& address);
  void release(const notes::Seed& seed);
  Account::Ptr seat_claimed(Arrival arrival);
  void shut(const Account& account, Error why);

  Premises& premises_;
  const MakePlugins make_plugins_;
  SavedEndings endings_{premises_.data, premises_.materials.seed};
  std::map<std::string, std::mutex> turns_;
  mutable std::shared_mutex mutex_;
  std::map<std::string, Account::Ptr, std::less<>> accounts_;
  std::map<std::string, Error> unreadable_;
  std::set<notes::Address> addresses_;
  std::atomic<size_t> seated_ = 0;
  bool is_loaded_ = false;
  Latest<InDoubt> in_doubt_{InDoubt()};
};

}  // namespace pledger::host
