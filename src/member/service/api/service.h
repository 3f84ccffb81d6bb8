#pragma once

#include "service/api/context.h"
#include "service/api/router.h"
#include "service/clerks/repair.h"

namespace pledger::service {

// A wallet with its clerks' API and page. It opens no socket, so tests and fuzzers call `handle`
// as the server does. Used from the loop of `ports`.
class Service {
 public:
  static Result<std::unique_ptr<Service>> open(Setup setup, Plugins plugins, wallet::Ports ports);

  // Refuses a call by its header alone, if its clerk may not make it. Thread-safe.
  std::optional<net::HttpReply> screen(const net::HttpRequest& head) const;
  void handle(net::HttpRequest request, std::unique_ptr<Channel> channel);
  // Answers 200 once it is durable. Only the wallet's operator may ask for this.
  void repair(const Repair& repair, std::unique_ptr<Channel> channel);

  const Router& router() const { return router_; }
  wallet::Wallet& wallet() { return *wallet_; }
  Context& context() { return *context_; }
  bool awaits_confirmation() const;  // Of a restore.

 private:
  explicit Service(Plugins plugins) : plugins_(std::move(plugins)), router_(plugins_) {}

  Result<> start(Setup setup, wallet::Ports ports);
  void dispatch(net::HttpRequest request, std::unique_ptr<Channel> channel);
  Result<> make_once(const Repair& repair);
  void on_outcome(const wallet::RequestState& state);

  Plugins plugins_;
  Router router_;
  std::unique_ptr<wallet::Wallet> wallet_;
  std::unique_ptr<Context> context_;
};

}  // namespace pledger::service
