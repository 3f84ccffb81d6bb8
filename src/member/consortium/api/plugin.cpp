#include "consortium/api/plugin.h"

#include "consortium/act_check.h"
#include "consortium/api/chronicle.h"
#include "consortium/api/routes.h"
#include "notes/similar_names.h"

namespace pledger::service {
namespace {

using namespace consortium;

// The first review of an admission would otherwise do this on the wallet's loop.
void learn_looks_of_names(const Context& context) {
  constexpr size_t kFewMembers = 5000;
  const notes::Member* self = context.wallet.follower().self();
  if (self == nullptr || self->role != notes::Role::bank) return;
  const notes::Members& members = context.wallet.follower().head()->registry().members();
  if (members.size() > kFewMembers)
    agenda_thread(context).run([members] { names_like({}, members); });
}

// It only lends the host's chronicle to a member that leaves.
struct HostsChronicle final : wallet::Listener {
  explicit HostsChronicle(const SharedChronicle& chronicle) : shared(chronicle) {}

  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const wallet::SealView&, std::span<const wallet::Finding>) override {}
  void add_to(wallet::Departure& departure) const override {
    const std::shared_ptr<const Chronicle> chronicle = shared();
    chronicle->period_ends.add_to(departure);
    chronicle->fates.add_to(departure);
  }

  const SharedChronicle& shared;
};

class Governance final : public Plugin {
 public:
  explicit Governance(SharedChronicle shared) : shared_(std::move(shared)) {}

  // It is good until the next call.
  const Chronicle& chronicle() const { return shared_ ? *(borrowed_ = shared_()) : own_; }

  void add_to(wallet::Ports& ports) override {
    ports.check_acts = check_acts;
    ports.describe_act = [](const ledger::ActNotice& act) {
      const Result<Proposal> proposal = decode_proposal(act.proposal);
      return proposal ? describe(proposal->measure) : "An act with no proposal";
    };
    if (shared_) return ports.listeners.push_back(&hosts_);
    ports.listeners.push_back(&own_.period_ends);
    ports.listeners.push_back(&own_.fates);
  }
  Result<> open(Context& context) override {
    PLEDGER_TRY(standing_votes.open(context, posting));
    context.wallet.when_ready(
        context.lifetime.guard([&context] { learn_looks_of_names(context); }));
    return shared_ ? Result<>() : own_.attach(context.wallet.store(), &context.wallet.follower());
  }
  Routes routes() const override {
    Routes routes = proposal_routes();
    std::ranges::copy(agenda_routes(), std::back_inserter(routes));
    std::ranges::copy(total_routes(), std::back_inserter(routes));
    return routes;
  }

  mutable StandingVotes standing_votes;
  const Slots posting{1};
  const Slots waiting_to_post{64};
  mutable std::optional<net::WorkerPool> agenda_thread;

 private:
  const SharedChronicle shared_;
  HostsChronicle hosts_{shared_};
  Chronicle own_;
  mutable std::shared_ptr<const Chronicle> borrowed_;
};

}  // namespace

Result<> with_turn_to_post(Context& context, const Call::Ptr& call,
                           std::function<Result<>(const Slots::Slot&)> act) {
  constexpr std::chrono::milliseconds kBetweenLooks{50};
  const Governance& governance = context.plugins.get<Governance>();
  const auto turn = governance.posting.take();
  // The call that has the turn keeps it for as long as the ledger is out of reach.
  if (turn || !context.health.is_ledger_reachable()) return turn.and_then(act);
  auto place = governance.waiting_to_post.take();
  PLEDGER_TRY(place);
  context.loop.after(kBetweenLooks, context.lifetime.guard([&context, call, act,
                                                            place = std::move(*place)]() mutable {
    place.reset();
    const Result<> handled = with_turn_to_post(context, call, act);
    if (!handled) call->send_error(handled.error());
  }));
  return {};
}

const Fates& fates_of(const Context& context) {
  return context.plugins.get<Governance>().chronicle().fates;
}

StandingVotes& standing_votes_of(const Context& context) {
  return context.plugins.get<Governance>().standing_votes;
}

Workers& agenda_thread(const Context& context) {
  auto& thread = context.plugins.get<Governance>().agenda_thread;
  return thread ? *thread : thread.emplace("agenda", 1, net::Priority::low);
}

const wallet::PeriodEnds& period_ends_of(const Context& context) {
  return context.plugins.get<Governance>().chronicle().period_ends;
}

}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::consortium::make_plugin(SharedChronicle shared) {
  return std::make_unique<service::Governance>(std::move(shared));
}
