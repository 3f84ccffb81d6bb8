#include "group/server/server.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "group/folder/folders.h"
#include "group/folder/member_disk.h"
#include "group/server/disk_wait.h"
#include "group/server/forwarder.h"
#include "group/server/links.h"
#include "group/server/repairs.h"
#include "group/server/roster_search.h"
#include "group/server/status.h"
#include "group/server/tenure.h"
#include "service/api/metrics.h"
#include "service/api/watched_channel.h"
#include "service/clerks/provenance.h"
#include "service/folder/store_file.h"
#include "service/listener.h"
#include "wallet/link/https_transport.h"

namespace pledger::group {
namespace {

class Process final : public service::Server {
 public:
  Process(service::Config config, service::Materials materials, Charge charge)
      : config_(std::move(config)),
        materials_(std::move(materials)),
        charge_(std::move(charge)),
        forwarder_(
            loop_, std::bind_front(&Process::find_leader, this),
            [this] { return replica_->expects_leader(); },
            std::bind_front(&Process::send_parcel, this)) {}

  ~Process() override {
    monitor_.reset();
    http_.reset();
    loop_.stop();
    links_.reset();  // The others elect a leader while this one waits for its proofs.
    if (tenure_) tenure_->office().stop();
    closing_.stop();
    tenure_.reset();
    for (net::WorkerPool* pool : {&log_, &store_, &copying_, &sides_, &side_copying_}) pool->stop();
  }

  Result<> open() {
    const MemberFile file(config_.data, materials_.seed);
    auto member = file.load();
    PLEDGER_TRY(member);
    auto disk = open_member_disk(config_.data, charge_.stores);
    PLEDGER_TRY(disk);
    if (is_leaving(config_.data)) {
      return fail("leaving",
                  "`pledger " + charge_.noun + " group go-alone` was interrupted: run it again");
    }
    if (is_forming(config_.data)) {
      return fail("forming",
                  "`pledger " + charge_.noun + " group form` was interrupted: run it again");
    }
    if (const auto sign = service::sign_of_group(config_.data); !read_file(sign)) {
      if (const Result<> written = write_file(sign, {}); !written) {
        spdlog::warn("{}", written.error().message);
      }
    }
    disk_ = std::move(*disk);
    self_ = member->self;
    Result<> opened = join(file, *member, store::Doubt::all);
    if (!opened && opened.error().code == store::kUnreadable) {
      spdlog::error("{}", opened.error().message);
      opened = wait_for_disk(*disk_, file, *member, config_.listen.host, charge_.links)
                   .and_then([&](store::Doubt doubt) { return join(file, *member, doubt); });
    }
    PLEDGER_TRY(opened);
    auto http = service::listen(charge_.clerks, [this](net::HttpRequest request, auto channel) {
      loop_.post([this, request = std::move(request), channel = std::move(channel)]() mutable {
        on_call(std::move(request), std::move(channel));
      });
    });
    PLEDGER_TRY(http);
    http_ = std::move(*http);
    return charge_.monitor ? open_monitor() : Result<>();
  }

 private:
  Result<> join(const MemberFile& file, const Member& member, store::Doubt doubt) {
    Result<> opened;
    loop_.call([&] {
      disk_->set_doubt(doubt);
      opened = open_replica(member.roster.group).and_then([&] { return open_links(file, member); });
      disk_->set_doubt(store::Doubt::all);
      if (!opened) replica_.reset();
    });
    return opened;
  }

  Result<> open_replica(const GroupId& group) {
    const bool has_sides = charge_.side_threads > 0;
    return Replica::open(
               {.self = self_,
                .group = group,
                .key = key_of_group(materials_.seed),
                .most_open_side_stores = charge_.most_open_side_stores},
               {loop_, log_, store_, copying_, *disk_,
                [this](NodeId to, Message message) { links_->send(to, std::move(message)); },
                has_sides ? &sides_ : nullptr, has_sides ? &side_copying_ : nullptr},
               {.on_lead = std::bind_front(&Process::on_lead, this),
                .on_deposed = std::bind_front(&Process::on_deposed, this),
                .on_new_leader = std::bind_front(&Process::on_new_leader, this),
                .on_side_store = [this](StoreId store) { tenure_->office().on_side_store(store); }})
        .map([this](std::unique_ptr<Replica> replica) { replica_ = std::move(replica); });
  }

  Result<> open_links(const MemberFile& file, const Member& member) {
    reach_.emplace(
        loop_,
        wallet::open_https_transport(
            loop_, std::make_shared<const wallet::Endpoints>(materials_.endpoints)),
        self_, [this](NodeId to, ReachMessage message) { links_->send(to, message); },
        [this] { replica_->resign(); },
        [this](bool is_unfit) { replica_->set_shuns_lead(is_unfit); });
    link_watch_.emplace(
        self_, replica_->core(),
        order::LinkWatch::Ports{
            [this](NodeId member) { return links_->can_reach(member); },
            [this](NodeId to, const order::LinkReport& report) { links_->send(to, report); }});
    links_.emplace(loop_, file, member, config_.listen.host,
                   Links::Handlers{std::bind_front(&Replica::receive, replica_.get()),
                                   std::bind_front(&Process::on_parcel, this),
                                   std::bind_front(&Reach::receive, &*reach_),
                                   std::bind_front(&Process::on_closed, this),
                                   std::bind_front(&Replica::receiving_from, replica_.get()),
                                   [this](NodeId from, const order::LinkReport& report) {
                                     link_watch_->receive(from, report, loop_.now());
                                   }},
                   charge_.links);
    const RepairFile repair_file(config_.data, materials_.seed);
    const auto waiting = repair_file.load();
    PLEDGER_TRY(waiting);
    if (*waiting && (*waiting)->is_restore) links_->spread(**waiting);
    PLEDGER_TRY(links_->open());
    reach_->set_is_home(config_.is_home);
    watch_links();
    reach_->start();
    note_generation_later();
    watch_ledger_of_store();
    roster_search_.emplace(loop_, *links_, self_, key_of_group(materials_.seed));
    repairs_.emplace(loop_, repair_file, forwarder_, *links_);
    return {};
  }

  void watch_links() {
    loop_.after(std::chrono::milliseconds(50), [this] { watch_links(); });
    link_watch_->tick(loop_.now());
    replica_->set_round_trip(links_->round_trip());
    reach_->set_is_fetching(!replica_->holds_all());
    if (const auto home = reach_->home_to_return_to(); home && tenure_)
      replica_->hand_over_to(*home);
    if (replica_->applier().is_damaged()) judge_early_calls();
  }

  // The leader's service does the same for itself. So whoever leads next can tell if all three
  // stores have been put back.
  void note_generation_later() {
    loop_.after(std::chrono::seconds(2), [this] {
      note_generation_later();
      if (tenure_ || replica_->applier().is_adopting() || !replica_->applier().storage()) return;
      copying_.run([data = config_.data, storage = replica_->applier().storage()] {
        const auto provenance = service::Provenance::load(*storage);
        if (!provenance || provenance->generation <= service::read_generation(data)) return;
        (void)service::write_generation(data, provenance->generation);  // It is tried again.
      });
    });
  }

  // A follower never opens the wallet, so a wrong charter would show only once it was needed.
  void watch_ledger_of_store() {
    const auto again = [this] {
      loop_.after(std::chrono::seconds(1), [this] { watch_ledger_of_store(); });
    };
    if (tenure_ || replica_->applier().is_adopting() || !replica_->applier().storage())
      return again();
    offload(
        copying_, loop_,
        [this, storage = replica_->applier().storage()] {
          return charge_.is_of_another_ledger(*storage);
        },
        [this, again](bool is_wrong) {
          if (is_wrong && !std::exchange(has_told_of_charter_, true))
            spdlog::error("this member's charter is of another ledger than the group's {}",
                          charge_.noun);
          reach_->set_can_open(!is_wrong && !has_failed_to_open_);
          again();
        });
  }

  std::optional<net::HttpReply> own_answer_to(const net::HttpRequest& request) {
    if (request.method != "GET") return std::nullopt;
    if (request.path() == "/livez") return net::make_reply(200, "text/plain", "live\n");
    if (request.path() == "/groupz") {
      return status_reply(self_, *replica_, *reach_, link_watch_->status(loop_.now()),
                          link_watch_->unlinked(), links_->roster());
    }
    if (request.path() == kRosterPath)
      return roster_reply(links_->roster(), key_of_group(materials_.seed));
    if (request.path() == kExtentPath)
      return extent_reply(replica_->status(), key_of_group(materials_.seed));
    return std::nullopt;
  }

  std::string own_metrics() const {
    return metrics_text(charge_.noun, self_, *replica_, *reach_, link_watch_->status(loop_.now()));
  }

  void on_call(net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
    if (auto reply = own_answer_to(request)) return channel->send(std::move(*reply));
    if (request.method == "GET" && request.path() == "/metrics" && !charge_.monitor) {
      channel =
          service::with_process_metrics(std::move(channel), materials_.certificates, own_metrics());
    }
    const bool may_repeat = charge_.may_repeat(request);
    const std::string share = charge_.share_of(request);
    forwarder_.take(std::move(request), may_repeat, std::move(channel), share);
  }

  Result<> open_monitor() {
    const auto take = [this](net::HttpRequest request, net::Responder responder) {
      loop_.post([this, request = std::move(request),
                  channel = service::channel_to(std::move(responder))]() mutable {
        on_monitors_call(request, std::move(channel));
      });
    };
    return net::HttpServer::open({.thread_name = "metrics",
                                  .listen = *charge_.monitor,
                                  .tls = net::Tls::none(),
                                  .max_connections = 256},
                                 take)
        .map([this](std::unique_ptr<net::HttpServer> server) { monitor_ = std::move(server); });
  }

  // With no leader, /metrics still has this member's own.
  void on_monitors_call(const net::HttpRequest& request,
                        std::unique_ptr<service::Channel> channel) {
    if (auto reply = own_answer_to(request)) return channel->send(std::move(*reply));
    if (request.path() == "/metrics") {
      channel = std::make_unique<service::WatchedChannel>(
          std::move(channel), [own = net::process_metrics(charge_.noun, materials_.certificates) +
                                     own_metrics()](net::HttpReply& reply) {
            if (reply.status != 200) reply = net::make_reply(200, "text/plain; version=0.0.4", "");
            reply.body.push_back(net::share(own));
          });
    }
    forwarder_.take({.method = kMonitorMethod, .target = request.target}, /*may_repeat=*/false,
                    std::move(channel));
  }

  std::optional<Leader> find_leader() const {
    const std::optional<NodeId> leader = replica_->leader();
    if (!leader || !links_->can_reach(*leader)) return std::nullopt;
    return Leader{*leader, replica_->term()};
  }

  void send_parcel(NodeId to, Parcel parcel) { links_->send(to, std::move(parcel)); }

  void on_parcel(NodeId from, Parcel parcel) {
    const auto* request = std::get_if<Request>(&parcel.head);
    if (request == nullptr && !std::holds_alternative<ClientGone>(parcel.head) &&
        !std::holds_alternative<Taken>(parcel.head)) {
      return forwarder_.receive(from, std::move(parcel));
    }
    // If no member's store can be read, nobody takes the lead from this one, which cannot serve.
    const bool cannot_serve = !tenure_ && replica_->applier().is_damaged();
    if (request != nullptr && (cannot_serve || find_leader() != Leader{self_, request->term})) {
      return send_parcel(from, {parcel.call, NotTaken{}});
    }
    if (tenure_) return tenure_->take(from, std::move(parcel));
    if (request != nullptr) before_tenure_.emplace_back(from, std::move(parcel));
  }

  void on_closed(NodeId peer) {
    replica_->connection_closed(peer);
    forwarder_.connection_closed(peer);
    if (tenure_) tenure_->connection_closed(peer);
  }

  void on_lead(std::shared_ptr<wallet::Storage> storage) {
    tenure_ = std::make_unique<Tenure>(
        Tenure::Parts{loop_, closing_, *replica_, key_of_group(materials_.seed), config_,
                      materials_, charge_, std::bind_front(&Process::send_parcel, this),
                      std::bind_front(&Reach::on_waits, &*reach_),
                      [this](bool has_opened) {
                        has_failed_to_open_ = !has_opened;
                        reach_->set_can_open(has_opened);
                      },
                      links_->restores(), links_->is_vouched_for(), [this] { links_->vouch(); }},
        std::move(storage));
    judge_early_calls();
  }

  void on_deposed() {
    tenure_->end();
    closing_.run([tenure = std::move(tenure_)]() mutable { tenure.reset(); });
  }

  void on_new_leader() {
    links_->set_leads(replica_->leader() == self_);
    judge_early_calls();
    forwarder_.on_new_leader();
    reach_->on_new_leader();
  }

  void judge_early_calls() {
    for (auto& [from, parcel] : std::exchange(before_tenure_, {}))
      on_parcel(from, std::move(parcel));
  }

  const service::Config config_;
  const service::Materials materials_;
  const Charge charge_;
  NodeId self_ = 0;
  bool has_failed_to_open_ = false;  // The last time that it led.
  bool has_told_of_charter_ = false;
  net::EventLoop loop_{"group"};
  std::unique_ptr<Disk> disk_;
  net::WorkerPool log_{"log", 1};
  net::WorkerPool store_{"store", 1};
  net::WorkerPool copying_{"copy", 1};
  net::WorkerPool sides_{"stores", charge_.side_threads};
  net::WorkerPool side_copying_{"copy", std::min(charge_.side_threads, 16U)};
  net::WorkerPool closing_{"closing", 1};
  std::unique_ptr<Replica> replica_;
  std::optional<Reach> reach_;
  std::optional<order::LinkWatch> link_watch_;
  std::optional<Links> links_;
  Forwarder forwarder_;
  std::optional<RosterSearch> roster_search_;
  std::optional<Repairs> repairs_;
  // Calls that came once it was elected, and before its store had caught up.
  std::vector<std::pair<NodeId, Parcel>> before_tenure_;
  std::unique_ptr<Tenure> tenure_;
  std::unique_ptr<net::HttpServer> http_;
  std::unique_ptr<net::HttpServer> monitor_;
};

}  // namespace

Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      service::Materials materials, Charge charge) {
  auto process = std::make_unique<Process>(config, std::move(materials), std::move(charge));
  PLEDGER_TRY(process->open());
  return process;
}

}  // namespace pledger::group
