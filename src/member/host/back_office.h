// The calls that need no open wallet: the operator's, and those that a firm makes with its link.
#pragma once

#include "host/backup_round.h"
#include "host/joining.h"
#include "service/api/router.h"

namespace pledger::host {

// Thread-safe. Calls about one member are answered one at a time. Destroy it before the
// premises stop, since a call may be waiting for a lane.
class BackOffice {
 public:
  BackOffice(Premises& premises, Roster& roster, Invitations& invitations, BackupRound& backups)
      : premises_(premises), roster_(roster), invitations_(invitations), backups_(backups) {
    while (queues_.size() < 256) queues_.emplace_back(threads_, 1);
  }

  // The operator calls the host's domain, and a firm its own address.
  static service::Routes operators_routes();
  static service::Routes firms_routes();

  // `label` is that of the address, and so is empty for the operator.
  bool takes(const std::string& label, const net::HttpRequest& head) const;
  // The refusal, if there is one, of a call that it takes. Only the header need have come.
  std::optional<net::HttpReply> screen(const std::string& label,
                                       const net::HttpRequest& head) const;
  // For a call that has passed `screen`.
  void handle(std::string label, net::HttpRequest request,
              std::unique_ptr<service::Channel> channel);

 private:
  using Channel = std::unique_ptr<service::Channel>;

  const service::Router& router_at(const std::string& label) const {
    return label.empty() ? operators_router_ : firms_router_;
  }
  Result<nlohmann::json> answer_firm(const std::string& label, const net::HttpRequest& request);
  // `label` is the one in the path, if any. It takes the channel if the answer will come later.
  Result<nlohmann::json> answer_operator(const std::string& label, const net::HttpRequest& request,
                                         Channel& channel);
  Result<nlohmann::json> invite(const net::HttpRequest& request);
  Result<nlohmann::json> act_on(const std::string& label, std::string_view action,
                                service::Input body, Channel& channel);
  Result<nlohmann::json> add(const std::string& label, service::Input body);
  Result<nlohmann::json> repair(const std::string& label, const service::Repair& repair,
                                const nlohmann::json& answer, Channel& channel);
  Result<nlohmann::json> once_recorded(const Result<>& ended);
  nlohmann::json list();

  Premises& premises_;
  Roster& roster_;
  Invitations& invitations_;
  BackupRound& backups_;
  Joining joining_{premises_, roster_, invitations_};
  const service::Router operators_router_{operators_routes()};
  const service::Router firms_router_{firms_routes()};
  const service::Slots operators_calls_{256};
  const service::Slots firms_calls_{1024};
  net::WorkerPool threads_{"back-office", 2 * premises_.threads};
  std::deque<Ration> queues_;  // By a hash of the label.
};

}  // namespace pledger::host
