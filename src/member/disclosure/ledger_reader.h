// Reads the ledger again under any viewing key, trusting nothing that a wallet has stored.
#pragma once

#include <stop_token>

#include "disclosure/block_fetch.h"
#include "net/event_loop.h"
#include "net/worker_pool.h"
#include "wallet/link/https_transport.h"
#include "wallet/sync/follower.h"
#include "wallet/sync/seal_fetch.h"

namespace pledger::disclosure {

struct Source {
  std::shared_ptr<const wallet::Client::Validators> validators;
  std::shared_ptr<const wallet::Endpoints> endpoints;
  // For readers that share a feed in turns: the start and end of the next.
  std::function<std::pair<Instant, Instant>(Instant now)> book_turn{};
};

notes::ViewingKey nobodys_key();

// What to keep of the ledger, as wallet::KeptRows. What is fetched does not depend on it.
struct Search {
  notes::ViewingKey key = nobodys_key();  // Its rows are kept, with their detail rows.
  bool hides_member = false;              // It may be false only for the caller's key, or nobody's.
  std::vector<ledger::Position> positions{};  // These rows are kept too, with their seals' headers.
  // This header is kept, and the reading goes on through any empty seals to it. It must exist.
  ledger::SealNumber seal = 0;
  // For a search that needs only the newest state. It begins at the last seal that holds one.
  bool may_skip = false;
  // If set, it shows the earlier keys of the key's member, so the reading need not start over.
  wallet::SharedSeal knows_keys{};
  // Whether the reading may end at this seal, before the newest.
  std::function<bool(const ledger::SealHeader&, const wallet::Store&)> is_enough{};

  static constexpr std::string_view kHeadersTable = "disclosure.headers";  // By number.
};

// Where a reading has ended.
struct Reached {
  enum class Why : uint8_t {
    // As far as a quorum confirmed after the call, with a certificate that was checked in full.
    // Otherwise what has been kept may be false.
    newest,
    enough,
    out_of_time,
  };

  Why why = Why::newest;
  wallet::SharedSeal seal;  // It may be null if it is out of time.
};

// Calls block, and run on threads of its own. They fail with `ledger_unreachable` once nothing has
// arrived for a minute, or when `stop` is requested.
class LedgerReader final : private wallet::Listener {
 public:
  // With `patience`, no reading goes on for much longer than that from now.
  LedgerReader(const Source& source, std::stop_token stop, std::optional<Duration> patience = {});
  ~LedgerReader() override;

  // Goes on from wherever `storage` has got to, which must have served only searches like this.
  // Whatever the result, the storage then has all that was read.
  Result<Reached> read(const Search& search, const std::shared_ptr<wallet::Storage>& storage);
  // The newest seal.
  Result<wallet::SharedSeal> read_state();
  // Fetches one seal that exists, trusting a validator's signature. The relay sees which seal it
  // is.
  Result<wallet::FetchedSeal> fetch(ledger::SealNumber number);
  // See BlockFetch. The ledger must be in format 4.
  Result<Headers> headers(const wallet::SharedSeal& head, std::set<ledger::SealNumber> seals);

  ledger::Position records_read() const { return records_read_; }
  const std::stop_token& stop_token() const { return stop_; }

 private:
  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const wallet::SealView& seal, std::span<const wallet::Finding> findings) override;
  void on_earlier_seal(const wallet::SealView& seal) override;
  Result<> begin(const std::shared_ptr<wallet::Storage>& storage);
  std::optional<Reached::Why> reason_to_end() const;
  Result<> end();
  void keep_header(const ledger::SealHeader& header);
  void await_turn();
  // `is_done` runs on the reader's thread.
  Result<> wait_until(const std::function<bool()>& is_done);

  std::stop_token stop_;
  decltype(Source::book_turn) book_turn_;
  Instant turn_ends_;
  net::EventLoop loop_{"disclosure"};
  const Instant out_of_time_at_;
  net::WorkerPool workers_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  ledger::Position records_read_ = 0;

  // Of the reading at hand.
  const Search* search_ = nullptr;
  std::optional<wallet::Store> store_;
  std::unique_ptr<wallet::Follower> follower_;
  bool has_caught_up_ = false;
  uint64_t new_seals_ = 0;

  std::optional<wallet::SealFetch> fetch_;
  std::optional<BlockFetch> blocks_;
};

}  // namespace pledger::disclosure
