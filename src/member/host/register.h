// The register and the side stores, as the host that leads its group sees them.
#pragma once

#include <condition_variable>
#include <shared_mutex>

#include "host/register_rows.h"
#include "wallet/store/store.h"

namespace pledger::group {
class Tenure;
}

namespace pledger::host {

// Why a store is not lent, in the host's words. group/side_stores.h has the rule.
inline const Error kStoreIsComing{
    "catching_up", "the host is fetching this wallet's store; try again in a moment"};
inline const Error kStoreIsOutOfReach{
    "catching_up",
    "this wallet's store is at a machine of the host that is down, or cannot use it for now; tell "
    "the host's operator"};
inline const Error kStoreIsLost{"storage", "its store is damaged or missing on every machine"};

// Thread-safe. After `end` nothing is written, calls that wait fail, and so do reads of the stores
// that it has lent. Only the reading calls may outlast the tenure.
class Register {
 public:
  // Small files by name. No value removes one.
  using Files = std::map<std::string, std::optional<Bytes>>;

  explicit Register(group::Tenure& tenure);  // On the member's loop.
  // It also ends any store that an earlier leader left half made.
  Result<> load(wallet::Storage& storage);
  void end();

  std::optional<Bytes> file(const std::string& name) const;
  std::vector<std::string> labels() const;
  std::optional<Placement> placement_of(const std::string& label) const;
  std::optional<std::string> label_of(group::StoreId store) const;
  // The last entry of the log that had changed its store when this member took over.
  uint64_t last_entry_of(const std::string& label) const;

  // See group::Links.
  bool is_vouched_for() const { return is_vouched_for_; }
  void vouch();

  // It does not wait, but enters the log before whatever this thread writes next to any store.
  void write_soon(const std::string& name, std::optional<Bytes> content);
  // For a wallet or the mailroom on `loop`, which must outlive the tenure's end.
  std::unique_ptr<wallet::Replication> replication_for(const std::string& label, Loop& loop);

  // The rest block until the group has committed, and must not run on a wallet's loop.
  Result<> write(const Files& files);
  // Once the store shows all that an earlier wallet on it has written.
  Result<std::shared_ptr<wallet::Storage>> borrow(const std::string& label);
  // Gives the label a new store, with the batches that `fill` passes on. The files and the store
  // then take the place of any earlier ones, in one step.
  using Fill = std::function<Result<>(const std::function<Result<>(const wallet::WriteBatch&)>&)>;
  Result<> import(const std::string& label, const Bytes& sealed_seed, const Fill& fill,
                  const Files& files);
  // Removes the label's store, and those files.
  Result<> remove(const std::string& label, const Files& files);

 private:
  class Commits;
  using Lent = Result<std::shared_ptr<wallet::Storage>>;

  // Runs `start` on the member's loop, and waits for what that passes to its callback.
  Lent await(Callback<Callback<Lent>> start);
  Lent commit(group::StoreId store, group::Commands commands);
  Result<> change(const Files& files, const std::string* label,
                  const std::optional<Placement>& placement);
  group::Commands commands_for(const wallet::WriteBatch& batch) const;
  void end_store(group::StoreId store);

  group::Tenure& tenure_;
  const crypto::Key key_;
  std::map<group::StoreId, uint64_t> last_entries_;
  std::atomic<bool> is_vouched_for_;
  mutable std::shared_mutex mutex_;
  RegisterRows rows_;

  struct Waits {
    std::mutex mutex;
    std::condition_variable changed;
    std::atomic<bool> has_ended = false;
  };
  const std::shared_ptr<Waits> waits_ = std::make_shared<Waits>();
};

}  // namespace pledger::host
