// The calls that need no open wallet: the operator's, and those that a firm makes with its link.
#pragma once

#include "host/joining.h"

namespace pledger::host {

// Thread-safe. Calls about one member are answered one at a time. Destroy it before the
// premises stop, since a call may be waiting for a lane.
class BackOffice {
 public:
  BackOffice(Premises& premises, Roster& roster, Invitations& invitations)
      : premises_(premises), roster_(roster), invitations_(invitations) {
    while (queues_.size() < 256) queues_.emplace_back(threads_, 1);
  }

  static bool is_about_a_link(const net::HttpRequest& head);
  Result<> check_is_operator(const net::HttpRequest& head) const;

  // `label` is empty for the operator, whose call must have passed the check.
  void handle(std::string label, net::HttpRequest request,
              std::unique_ptr<service::Channel> channel);

 private:
  using Channel = std::unique_ptr<service::Channel>;

  Result<nlohmann::json> answer_firm(const std::string& label, const net::HttpRequest& request);
  // It takes the channel if the answer will come later.
  Result<nlohmann::json> answer_operator(const net::HttpRequest& request, Channel& channel);
  Result<nlohmann::json> act_on(const std::string& label, std::string_view action,
                                service::Input body, Channel& channel);
  Result<nlohmann::json> add(const std::string& label, service::Input body);
  Result<nlohmann::json> repair(const std::string& label, const service::Repair& repair,
                                const nlohmann::json& answer, Channel& channel);
  Result<> remove(const std::string& label);
  nlohmann::json list();

  Premises& premises_;
  Roster& roster_;
  Invitations& invitations_;
  Joining joining_{premises_, roster_, invitations_};
  const service::Slots operators_calls_{256};
  const service::Slots firms_calls_{1024};
  net::WorkerPool threads_{"back-office", 2 * premises_.threads};
  std::deque<Ration> queues_;  // By a hash of the label.
};

}  // namespace pledger::host
