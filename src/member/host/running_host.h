// All of a host but its sockets. A group's leader has one for each term.
#pragma once

#include "host/back_office.h"
#include "host/front.h"
#include "host/reception.h"

namespace pledger::host {

// Thread-safe once it has started. No call may be under way when it is destroyed.
class RunningHost {
 public:
  RunningHost(const Config& config, service::Materials materials, const Front& front,
              std::shared_ptr<Register> of_group = nullptr)
      : front_(front), premises_(config, std::move(materials), std::move(of_group)) {}
  ~RunningHost();

  Result<> start();

  // The refusal, if there is one. Only the header need have come.
  std::optional<net::HttpReply> screen(const net::HttpRequest& head);
  // For a call that has passed that.
  void handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel);
  // The call is yet to be screened. Its wallet opens meanwhile, if that is due to open anyway.
  void expect(const net::HttpRequest& head);
  net::HttpReply answer_monitor(std::string_view target);

  Premises& premises() { return premises_; }
  Roster& roster() { return roster_; }

 private:
  service::Plugins plugins_for(const Account::Ptr& account);
  std::optional<net::HttpReply> refusal_of(const net::HttpRequest& head);
  void route(net::HttpRequest request, std::unique_ptr<service::Channel> channel);

  const Front& front_;
  Premises premises_;
  Invitations invitations_{premises_.data, premises_.materials.seed};
  Roster roster_{premises_, std::bind_front(&RunningHost::plugins_for, this)};
  Reception reception_{premises_, front_.members_router()};
  BackupRound backups_{premises_, roster_, invitations_};
  std::optional<BackOffice> back_office_{std::in_place, premises_, roster_, invitations_, backups_};
};

}  // namespace pledger::host
