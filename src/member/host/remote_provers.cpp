#include "host/remote_provers.h"

namespace pledger::host {

RemoteProvers::RemoteProvers(const std::vector<net::Address>& workers, const net::Tls& tls,
                             unsigned threads, std::function<void(size_t)> on_cores)
    : on_cores_(std::move(on_cores)), checking_("check-proofs", threads) {
  loop_.call([&] {
    for (const net::Address& worker : workers) spread_.add(provers::open_link(loop_, worker, tls));
  });
}

void RemoteProvers::start() {
  loop_.post([this] { watch_cores(); });
}

void RemoteProvers::stop() {
  loop_.stop();
  checking_.stop();
}

void RemoteProvers::prove(const ledger::LedgerId& ledger, wallet::Built built,
                          Callback<Result<ledger::Transaction>> done) {
  loop_.post([this, ledger, built = std::move(built), done = std::move(done)]() mutable {
    spread_.prove(ledger, std::move(built), std::move(done));
  });
}

void RemoteProvers::watch_cores() {
  loop_.after(std::chrono::milliseconds(50), [this] { watch_cores(); });
  const size_t cores = spread_.remote_cores();
  if (std::exchange(cores_, cores) != cores) on_cores_(cores);
}

void RemoteProvers::Refusing::prove(const ledger::LedgerId&, wallet::Built,
                                    Callback<Result<ledger::Transaction>> done) {
  loop_.post([done = std::move(done)]() mutable { done(fail("busy", "no worker is free")); });
}

}  // namespace pledger::host
