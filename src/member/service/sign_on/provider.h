#pragma once

#include <mutex>

#include "service/sign_on/protocol.h"

namespace pledger::service::sign_on {

// A provider under one set of settings, with what it has lately published. Callbacks run on the
// wallet's loop, and never once it is gone. Used from that loop, except where it says otherwise.
class Provider {
 public:
  using Published = std::shared_ptr<const Metadata>;

  // Keys are fetched again at the first use after half this time. After all of it, calls wait for
  // that fetch, and the old keys serve only once it has failed.
  static constexpr std::chrono::minutes kFreshFor{10};
  static constexpr std::chrono::hours kUsableFor{24};
  // Strangers can ask for a fetch, by a token with an unknown key.
  static constexpr std::chrono::seconds kBetweenFetches{5};
  static constexpr size_t kMaxWaiting = 256;
  static constexpr size_t kMaxRedeeming = 8;

  Provider(Loop& loop, Settings settings, const std::optional<ProviderList>& listed, Link link);
  Provider(const Provider&) = delete;
  Provider& operator=(const Provider&) = delete;
  ~Provider();

  // It may call `done` at once. It fetches afresh for a `token` whose key is not known.
  void with_metadata(std::string_view token, Callback<Result<Published>> done);
  void redeem(Attempt attempt, std::string code, Callback<Result<Identity>> done);

  // For any thread. Null unless these keys can judge the token with no fetch.
  Published metadata_for(std::string_view token) const;
  // These too. Whether the next use would have the keys fetched again.
  bool is_due() const;
  // It rises whenever a fetch lacks a key that the one before it had.
  uint64_t withdrawals() const;

  const Settings settings;

 private:
  struct Door {
    std::mutex mutex;
    Loop* loop = nullptr;  // Null once the provider is gone.
  };

  template <class Work, class Done>
  void off_loop(Work work, Done done);
  void fetch();
  void on_fetched(Result<Metadata> fetched);

  Loop& loop_;
  const Link link_;
  const std::shared_ptr<const Conversation> conversation_;
  const std::shared_ptr<Door> door_ = std::make_shared<Door>();
  bool is_fetching_ = false;
  std::vector<Callback<Result<Published>>> waiting_;
  Error last_failure_;
  size_t redeeming_ = 0;

  mutable std::mutex mutex_;  // The loop holds it to change these four.
  Published published_;
  Instant published_at_;
  std::optional<Instant> tried_at_;
  uint64_t withdrawals_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::service::sign_on
