// One copy of a party's real wallet, and the clerks who see each of their orders through.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "sim/books.h"
#include "sim/late_proving.h"
#include "sim/relay.h"
#include "wallet/store/memory_storage.h"

namespace pledger::sim {

class Office {
 public:
  using Storage = std::shared_ptr<wallet::MemoryStorage>;

  Office(World& world, Relays& relays, const CallCheck& calls, Books& books, MemberId member,
         std::string name);
  ~Office();

  MemberId member() const { return member_; }
  const std::string& name() const { return name_; }
  Process* process() const { return wallet_ ? process_ : nullptr; }
  LateProving* proving() { return proving_.get(); }  // While the wallet is up.
  wallet::MemoryStorage& storage() { return *storage_; }
  std::optional<pool::Balances> balances() const;
  const wallet::SealView* head() const;  // Null unless the wallet is ready.
  size_t key_number() const { return key_number_; }

  // As one file, if there are several. Clerks keep trying until the wallet takes them.
  void enter(const std::vector<wallet::Order>& orders);
  void look_at_history();
  // Runs `use` in the wallet's process, unless the wallet is down or not ready.
  void with_ready_wallet(Callback<wallet::Wallet&> use);
  size_t restores() const { return restores_; }

  void start();
  void stop(bool cuts_power);
  // From a backup, or from the seed alone. Clerks enter again whatever is unanswered.
  void replace_storage(Storage storage);
  // Unless it has that seed, the clerks turn to a new wallet with it. The old one runs on, as a
  // thief's would.
  void change_seed(size_t key_number);

  // From then on only a group's leaders open its wallet, and `start` and `stop` do nothing.
  void join_group();
  // The clerks turn to the newest leader's wallet. An earlier one runs on until it is closed.
  Process& open_for_leader(std::shared_ptr<wallet::Storage> storage, wallet::Replication& group,
                           bool is_newest);
  void close_for_leader(Process& process);
  bool is_in_group() const { return is_in_group_; }

  bool has_open_orders() const { return !tickets_.empty(); }
  bool has_answered_all() const;
  void catch_up();
  // Whether it has since made every return that its lines call for and its balances cover.
  bool has_returned_all() const;
  std::string describe_wait() const;
  // Shows the books what the wallet holds once it has caught up.
  void close_books();
  bool has_closed_books() const { return has_closed_books_; }

  bool carries_store = false;  // To its next key, if it can.
  Duration slowest_sync = 3ms;
  Duration slowest_proof;
  std::function<void(const ledger::Statement&)> on_proved = [](const auto&) {};

 private:
  struct Ticket {
    wallet::Order order;
    bool is_entered = false;  // In the wallet that is running.
    bool is_saved = false;
  };

  struct Running {
    Process* process = nullptr;
    std::unique_ptr<wallet::Transport> transport;
    std::unique_ptr<LateProving> proving;
    std::unique_ptr<wallet::Wallet> wallet;
  };

  Running open(std::shared_ptr<wallet::Storage> storage, wallet::Replication* group);
  void turn_to(Running running);
  Running leave();
  // Clerks hear nothing more from a wallet that they have left.
  template <class Task>
  auto while_current(Task task) {
    return [this, process = process_, task = std::move(task)](auto&&... arguments) mutable {
      if (process == process_) task(arguments...);
    };
  }
  Storage store_for(size_t key_number);
  void attend();
  void keep_attending();
  void enter_one(uint64_t id);
  void enter_file(const std::vector<uint64_t>& ids);
  void on_saved(uint64_t id, size_t restores);
  void approve_sometimes(const wallet::Order& order);
  void ask_after(uint64_t id);
  void answer(uint64_t id, const wallet::Answer& answer);
  void read_old_histories();

  World& world_;
  Relays& relays_;
  const CallCheck& calls_;
  Books& books_;
  MemberId member_;
  std::string name_;
  const Duration slowest_scan_ = 500us;
  Storage storage_ = std::make_shared<wallet::MemoryStorage>();

  size_t key_number_ = 0;
  std::map<size_t, Running> with_old_keys_;
  size_t restores_ = 0;
  uint64_t next_ticket_ = 0;
  std::map<uint64_t, Ticket> tickets_;
  std::vector<wallet::RequestState> answered_;
  // A group may change its leader even in the calm, and the new one must take this step again.
  void (Office::*closing_step_)() = nullptr;
  bool has_caught_up_ = false;
  bool has_closed_books_ = false;
  bool is_in_group_ = false;
  std::list<Running> deposed_;

  Process* process_ = nullptr;
  std::unique_ptr<wallet::Transport> transport_;
  std::unique_ptr<LateProving> proving_;
  std::unique_ptr<wallet::Wallet> wallet_;
};

}  // namespace pledger::sim
