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
#include "service/folder/store_file.h"
#include "service/listener.h"
#include "service/runtime.h"
#include "wallet/link/https_transport.h"

namespace pledger::group {
namespace {

class Process final : public service::Server {
 public:
  Process(service::Config config, service::Materials materials, MakePlugins make_plugins)
      : config_(std::move(config)),
        materials_(std::move(materials)),
        make_plugins_(std::move(make_plugins)),
        plugins_(make_plugins_()),
        router_(plugins_),
        forwarder_(
            loop_, std::bind_front(&Process::find_leader, this),
            [this] { return replica_->expects_leader(); },
            std::bind_front(&Process::send_parcel, this)) {}

  ~Process() override {
    http_.reset();
    loop_.stop();
    links_.reset();  // The others elect a leader while this one waits for its proofs.
    tenure_.reset();
    for (net::WorkerPool* pool : {&closing_, &log_, &store_, &copying_}) pool->stop();
  }

  Result<> open() {
    const MemberFile file(config_.data, materials_.seed);
    auto member = file.load();
    PLEDGER_TRY(member);
    auto disk = open_member_disk(config_.data, materials_.seed);
    PLEDGER_TRY(disk);
    if (is_leaving(config_.data)) {
      return fail("leaving", "`pledger wallet group go-alone` was interrupted: run it again");
    }
    if (is_forming(config_.data)) {
      return fail("forming", "`pledger wallet group form` was interrupted: run it again");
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
      opened = wait_for_disk(*disk_, file, *member, config_.listen.host)
                   .and_then([&](store::Doubt doubt) { return join(file, *member, doubt); });
    }
    PLEDGER_TRY(opened);
    // Only the leader knows the clerks, so a call is not screened before its body has come.
    return service::listen(
               config_.listen, materials_.server_tls, router_, {},
               [this](net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
                 loop_.post(
                     [this, request = std::move(request), channel = std::move(channel)]() mutable {
                       on_call(std::move(request), std::move(channel));
                     });
               })
        .map([this](std::unique_ptr<net::HttpServer> http) { http_ = std::move(http); });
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
    return Replica::open(
               {self_, group, key_of_group(materials_.seed)},
               {loop_, log_, store_, copying_, *disk_,
                [this](NodeId to, Message message) { links_->send(to, std::move(message)); }},
               {.on_lead = std::bind_front(&Process::on_lead, this),
                .on_deposed = std::bind_front(&Process::on_deposed, this),
                .on_new_leader = std::bind_front(&Process::on_new_leader, this)})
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
                                   }});
    const RepairFile repair_file(config_.data, materials_.seed);
    const auto waiting = repair_file.load();
    PLEDGER_TRY(waiting);
    if (*waiting && (*waiting)->is_restore) links_->spread(**waiting);
    PLEDGER_TRY(links_->open());
    reach_->start();
    watch_links();
    note_generation_later();
    watch_ledger_of_store();
    roster_search_.emplace(loop_, *links_, self_, key_of_group(materials_.seed));
    repairs_.emplace(loop_, repair_file, forwarder_, *links_);
    return {};
  }

  void watch_links() {
    loop_.after(std::chrono::milliseconds(50), [this] { watch_links(); });
    link_watch_->tick(loop_.now());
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
        [storage = replica_->applier().storage(), ledger = id_of(materials_.charter)] {
          return service::has_read_another_ledger(*storage, ledger);
        },
        [this, again](bool is_wrong) {
          if (is_wrong && !std::exchange(has_told_of_charter_, true))
            spdlog::error("this member's charter is of another ledger than the group's wallet");
          reach_->set_can_open(!is_wrong && !has_failed_to_open_);
          again();
        });
  }

  void on_call(net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
    if (request.method == "GET") {
      if (request.path() == "/livez")
        return channel->send(net::make_reply(200, "text/plain", "live\n"));
      if (request.path() == "/groupz")
        return channel->send(status_reply(self_, *replica_, *reach_,
                                          link_watch_->status(loop_.now()), link_watch_->unlinked(),
                                          links_->roster()));
      if (request.path() == kRosterPath)
        return channel->send(roster_reply(links_->roster(), key_of_group(materials_.seed)));
      if (request.path() == kExtentPath)
        return channel->send(extent_reply(replica_->status(), key_of_group(materials_.seed)));
      if (request.path() == "/metrics") {
        channel = service::with_process_metrics(
            std::move(channel), materials_.certificates,
            metrics_text(self_, *replica_, *reach_, link_watch_->status(loop_.now())));
      }
    }
    const bool may_repeat = router_.may_repeat(request);
    forwarder_.take(std::move(request), may_repeat, std::move(channel));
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
        Tenure::Parts{loop_, *replica_, key_of_group(materials_.seed), config_, materials_,
                      std::bind_front(&Process::send_parcel, this),
                      std::bind_front(&Reach::on_waits, &*reach_),
                      [this](bool has_opened) {
                        has_failed_to_open_ = !has_opened;
                        reach_->set_can_open(has_opened);
                      },
                      links_->restores()},
        make_plugins_(), std::move(storage));
    judge_early_calls();
  }

  void on_deposed() {
    tenure_->end();
    closing_.run([tenure = std::move(tenure_)]() mutable { tenure.reset(); });
  }

  void on_new_leader() {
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
  const MakePlugins make_plugins_;
  const service::Plugins plugins_;  // Never opened. The router takes their routes.
  const service::Router router_;
  NodeId self_ = 0;
  bool has_failed_to_open_ = false;  // The last time that it led.
  bool has_told_of_charter_ = false;
  net::EventLoop loop_{"group"};
  std::unique_ptr<Disk> disk_;
  net::WorkerPool log_{"log", 1};
  net::WorkerPool store_{"store", 1};
  net::WorkerPool copying_{"copy", 1};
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
};

}  // namespace

Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      MakePlugins make_plugins) {
  auto materials = service::read_materials(config);
  PLEDGER_TRY(materials);
  service::begin_process(config, *materials);
  auto process = std::make_unique<Process>(config, std::move(*materials), std::move(make_plugins));
  PLEDGER_TRY(process->open());
  return process;
}

}  // namespace pledger::group
