// A mark is a transaction that does nothing, and says that the wallet's store had reached some
// state. A store that finds one of its own marks which it does not remember has been put back.
// A restored store's first mark is a declaration, which also says whose place that store takes.
//
// Its salt holds the store's id and the mark's number, encrypted. So to anyone without the spending
// key, and to a release that knows no marks, it is an ordinary transaction.
#pragma once

#include <map>

#include "wallet/contract.h"

namespace pledger::wallet {

// A party may run several copies of its wallet, each with its own clerks. A copy keeps its id
// through restores, and each of those gives it a new store. An id has 24 bits.
// A new copy declares itself as `unsaid`, and then draws its id, if its operator did not say
// whether the party's other wallets are lost.
enum class CopyId : uint32_t { first = 0, unsaid = 0xfffffe, all = 0xffffff };
constexpr CopyId last_value(CopyId) { return CopyId::all; }
CopyId random_copy_id();

// Marks answer no request. They are a contract only so that the outbox asks them for drafts. They
// must come before the contract whose transactions they borrow, since that one reads the marks that
// were made elsewhere.
class Marks final : public Contract {
 public:
  // Builds a transaction of that contract, which spends and makes nothing. See notes::Frame.
  using BuildBlank = Result<Built> (*)(const SealView&, const notes::SpendingKey&,
                                       const ledger::Salt& salt, const ledger::Salt& dummy_seed,
                                       const HintTurn& turn);
  // A mark of the member's, in the ledger.
  struct Seen {
    ledger::Position position = 0;
    bool is_own = false;             // This store made it.
    bool is_forgotten = false;       // And does not remember that.
    std::optional<CopyId> replaces;  // Only in a declaration.
    StoreId store = 0;
  };
  // It runs while the seal is being read, so its writes are atomic with it.
  using Observer = std::function<void(const Seen&)>;

  Marks(const ledger::ContractId& borrowed, BuildBlank build_blank)
      : vocabulary_{"marks", borrowed}, build_blank_(build_blank) {}

  void observe(Observer observer) { observer_ = std::move(observer); }

  // Has a mark made for this task's writes, as soon as the ledger allows, and across restarts.
  // It gives a number for `awaits`.
  uint32_t want();
  // The same, for writes that are known by a name. A store that was put back to before them can
  // then tell that name from a new one. It takes a second transaction.
  void want_named(const std::string& name);
  // It is wrong for about one name in 16 million for each mark that this store has lost.
  Result<bool> has_lost_one_named(const std::string& name) const;
  // Tells the party's other stores that this one gives money out with no clerk's asking. It makes
  // one named mark for each store and epoch, and one whenever another store has asked.
  void announce();
  // Asks the other stores to announce again, if an earlier release read their marks for this one.
  void ask_for_missed_announcements();
  bool has_another_announced() const { return announcements_.has_another; }
  // The same as `want`, in the storage of a wallet that is not running.
  static Result<> want(Storage& storage);
  // Gives a new store its id before it runs, so that an image of it knows its own marks.
  static Result<> name_new_store(Storage& storage);
  // Has a mark made for a new request that awaits approval, and so reaches the ledger in no other
  // way. Nobody waits for that mark.
  void want_for_held();
  // Whether the ledger holds every mark that `want` asked for.
  bool are_recorded() const { return saved_.recorded >= saved_.wanted; }
  // A store that is carried to a new key numbers its marks afresh, and so awaits no earlier one.
  bool awaits(uint32_t wanted) const { return saved_.recorded < wanted && wanted <= saved_.wanted; }
  // The position of the newest mark that another store made, or that this one has forgotten. Any
  // that an earlier release has read may be such a one.
  ledger::Position last_of_others() const { return last_of_others_; }
  // Tells `done` whether the marks wanted so far were recorded within `patience`.
  void when_recorded(Duration patience, Callback<bool> done);
  // For a store that was put back. Its original may still be running, or be put back in turn, and
  // the two must not take each other's marks for their own.
  void become_another_store();
  // While this is set, each mark declares that the store replaces that copy's other stores.
  void declare(std::optional<CopyId> replaces) { replaces_ = replaces; }
  StoreId store_id() const { return saved_.store; }
  uint64_t restored_ms() const { return restored_ms_; }  // When it last became another, or zero.

  const Vocabulary& vocabulary() const override { return vocabulary_; }
  Result<> open(Host& host) override;
  Result<> check(const SealView&, const notes::Member&, const Request&) const override {
    return fail("bad_operation", "no such operation");
  }
  // The ledger may have lost the last mark, or the declaration.
  Result<> forget_feed() override;
  void read_again(const Finding& finding) override;
  // Stands for `read_again` of all that the store had read in that earlier state.
  Result<> skip_to(const Store& as_then);
  void on_entered(const RecordView&) override {}
  void on_settled(const RequestRecord&) override {}
  std::optional<Draft> next(const SealView& head) override;
  bool has_duties() const override {
    return saved_.recorded < std::max(saved_.wanted, wanted_for_held_);
  }
  void on_dropped(Draft::Id) override { is_in_flight_ = false; }
  std::optional<std::vector<HistoryLine>> read(const SealView& seal, const Finding& finding,
                                               std::optional<Draft::Id> draft) override;

 private:
  // Marks are numbered as they are drafted, which is only after catching up. So a store that was
  // put back meets the marks that it lost before it can use their numbers again.
  struct Saved {
    StoreId store = 0;  // Zero if an earlier release made the store, until it runs.
    uint32_t drafted = 0;
    uint32_t wanted = 0;  // This mark, or any later one, covers all that was asked for.
    uint32_t recorded = 0;
  };
  // A disk that was cloned goes on with the same id and numbers. Only the salts then differ.
  struct Drafted {
    uint32_t number = 0;
    ledger::Salt salt;
  };
  struct Declaration {
    StoreId store = 0;
    CopyId replaces{};
    bool is_lost = false;  // By a recovery, so the next mark makes it again.
  };
  struct Announcements {
    StoreId made_as = 0;
    bool has_another = false;
  };
  struct Waiter {
    uint32_t wanted = 0;
    Callback<bool> done;
  };

  static Result<> change_saved(Storage& storage, void (*change)(Saved&));
  void save();
  void save(const Declaration& declaration);
  void heed(const Finding& finding, std::optional<Draft::Id> draft);
  void save(const Announcements& announcements);
  void save_names();
  void on_others(ledger::Position position);
  void on_read(ledger::Position position);
  void on_recorded(uint32_t number);
  void answer(uint64_t waiter);

  const Vocabulary vocabulary_;
  const BuildBlank build_blank_;
  Observer observer_ = [](const Seen&) {};
  Host* host_ = nullptr;
  Saved saved_;
  std::vector<Drafted> drafted_;  // Those beyond the last that is recorded.
  uint64_t restored_ms_ = 0;
  std::optional<CopyId> replaces_;
  Declaration declaration_;         // The last that this store has made.
  ledger::Position last_read_ = 0;  // Of the member's newest mark, whichever store made it.
  ledger::Position last_of_others_ = 0;
  std::vector<std::string> names_;  // Those that have no mark yet.
  Announcements announcements_;
  bool must_ask_ = false;
  uint32_t wanted_for_held_ = 0;
  bool is_in_flight_ = false;
  std::map<uint64_t, Waiter> waiters_;
  uint64_t next_waiter_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
