// A party whose wallet is a process of its own, called over HTTPS as its clerks' programs would.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/results.h"
#include "cluster/layout.h"
#include "service/client/failover.h"

namespace pledger::bench {

// Used from one loop. Each call is made again until the wallet answers it.
class ServedWallet {
 public:
  using SharedClient = std::shared_ptr<service::FailoverClient>;

  // A hosted party's calls go by `to_host`, and each enters one request, as a clerk's does.
  static Result<std::unique_ptr<ServedWallet>> open(net::EventLoop& loop,
                                                    const std::filesystem::path& login_file,
                                                    SharedClient to_host = nullptr);
  // For all the hosted parties on one loop, as if they were behind one proxy.
  static Result<SharedClient> connect_to_host(net::EventLoop& loop, const cluster::Layout& layout);
  ServedWallet(net::EventLoop& loop, const service::Login& login, SharedClient client,
               bool is_hosted)
      : loop_(loop),
        client_(std::move(client)),
        token_(login.token),
        name_at_host_(is_hosted ? login.wallet.host : "") {}

  // `counterparty` is empty for a draw or a repayment.
  void enter(const Request& request, const std::string& counterparty,
             Callback<Result<Outcome>> done);
  // It is answered only once the wallet is ready.
  void read_closing(Callback<Result<Closing>> done);

 private:
  struct Entry {
    nlohmann::json order;
    Callback<Result<Outcome>> done;  // Empty once it has run.
  };
  // One call that enters many requests.
  struct Bundle {
    std::vector<Entry> entries;
    size_t read_bytes = 0;
  };

  void queue(Entry entry);
  void send_gathered();
  static void read_answers(Bundle& bundle, std::string_view text);
  void add_returns(Result<Closing> closing, Operation operation, const std::string& before,
                   Callback<Result<Closing>> done);
  void call(net::HttpRequest request, Callback<Result<nlohmann::json>> done);

  net::EventLoop& loop_;
  SharedClient client_;
  std::string token_;
  std::string name_at_host_;
  std::deque<Entry> gathered_;
  bool will_send_ = false;
};

}  // namespace pledger::bench
