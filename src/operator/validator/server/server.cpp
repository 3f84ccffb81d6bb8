#include "validator/server/server.h"

#include <spdlog/spdlog.h>

#include "discovery/discovery.h"
#include "net/http_server.h"
#include "net/mesh.h"
#include "net/worker_pool.h"
#include "proof/mock.h"
#include "protocol/envelope.h"
#include "store/coded/coded_folders.h"
#include "store/identity.h"
#include "store/names.h"
#include "store/wary_disk.h"
#include "validator/epoch_link.h"
#include "validator/lanes.h"
#include "validator/node.h"
#include "validator/server/member.h"
#include "validator/server/recovery.h"
#include "validator/server/wire.h"
#include "validator/storage.h"

namespace pledger::validator {
namespace {

unsigned half_of(unsigned cores) { return std::clamp(cores / 2, 1U, 4U); }

struct RealThreads {
  explicit RealThreads(const Member& member)
      : loop("vote", member.rest),
        helpers("helper", half_of(member.cores)),
        // Every commit waits for the other threads. Any lower, and other programs starve these.
        verifiers("verifier", member.cores, net::Priority::lower),
        readers("reader", half_of(member.cores), net::Priority::lowest),
        archive("archive", 1,
                member.shares_machine ? net::Priority::lower : net::Priority::lowest) {}

  Threads ports() {
    return {loop,  feed_loop, helpers, verifiers, log,      replay,
            seals, archive,   readers, rows,      downloads};
  }

  void stop() {
    loop.stop();
    feed_loop.stop();
    for (net::WorkerPool* pool :
         {&helpers, &verifiers, &readers, &rows, &downloads, &log, &seals, &archive, &replay}) {
      pool->stop();
    }
  }

  net::EventLoop loop;
  net::EventLoop feed_loop{"feed"};
  net::WorkerPool helpers;
  net::WorkerPool verifiers;
  net::WorkerPool readers;
  net::WorkerPool archive;          // No commit waits for it, and a merge is long.
  net::WorkerPool rows{"rows", 4};  // They mostly wait for the disk.
  net::WorkerPool downloads{"downloads", 2, net::Priority::lower};
  net::WorkerPool log{"log", 1};
  net::WorkerPool replay{"replay", 1};
  net::WorkerPool seals{"seals", 1};
};

std::vector<net::MeshPeer> peers_of(const ledger::ValidatorSet& set,
                                    std::span<const net::Address> configured, ValidatorId self) {
  std::vector<net::MeshPeer> peers(set.ever().size());
  if (!set.is_member(self)) return peers;
  for (const ValidatorId id : set.members()) {
    peers[id] = {discovery::address_of(set, configured, id, &ledger::Joiner::peer_address),
                 set.ever()[id].info.authority_pem};
  }
  return peers;
}

net::MeshOptions mesh_options(const Config& config, const Member& member) {
  const ledger::Charter& charter = member.setup.genesis->charter;
  net::MeshOptions options{.name = "validators",
                           .self = member.setup.self,
                           .listen = config.peer_listen,
                           .identity = member.certificate,
                           .version = wire_versions().newest,
                           .oldest_version = wire_versions().oldest,
                           .digest = to_bytes(ledger::id_of(charter)),
                           .lanes_since_version = kLinkVersion};
  // The fewer the validators, the more bodies each may have to send at once.
  constexpr size_t kBulkConnectionsInAll = 480;
  options.bulk_connections =
      std::clamp<size_t>(kBulkConnectionsInAll / member.setup.validators->members().size(), 2, 32);
  // The joiners come later, by way of `set_peers`, since a fault in one's root must stop nobody.
  options.peers = peers_of(*member.setup.validators, config.peers, member.setup.self);
  for (size_t id = charter.validators.size(); id < options.peers.size(); ++id)
    options.peers[id] = {};
  return options;
}

// Whose shards an audit of this folder must find, and where it can ask for coded seals. A full disk
// does without.
void leave_notes_for_audit(store::FileSystem& disk, ValidatorId self, net::Address listen) {
  std::ignore = store::save_owner(disk, self);
  if (listen.host == "0.0.0.0" || listen.host == "::") listen.host = "localhost";
  std::ignore = store::replace_whole(disk, store::kAddressName, as_bytes(net::to_string(listen)));
}

class RunningServer final : public Server, public Transport {
 public:
  RunningServer(std::unique_ptr<store::FileSystem> disk, const Config& config, const Member& member)
      : config_(config),
        self_(member.setup.self),
        validators_(member.setup.validators),
        grounds_(member.setup.grounds),
        disk_(std::move(disk)),
        threads_(member) {}

  ~RunningServer() override {
    https_.reset();
    threads_.stop();
  }

  // One task of the loop, so that neither the mesh nor the node runs before the other exists.
  Result<> join(const Config& config, const Member& member) {
    Result<> joined;
    threads_.loop.call([&] {
      net::MeshHandlers handlers{
          .on_frame =
              [this](net::PeerId from, ByteView frame) {
                node_->receive(from, message_in(frame, mesh_->version_for(from)));
              },
          .on_closed = [this](net::PeerId peer) { node_->connection_closed(peer); },
          .on_introduction = [this](ByteView updates) { node_->receive_updates(updates); }};
      joined = net::Mesh::open(threads_.loop, mesh_options(config, member), std::move(handlers))
                   .map([&](std::unique_ptr<net::Mesh>&& mesh) {
                     mesh_ = std::move(mesh);
                     if (member.setup.validators->version() > 0) follow(member.setup.validators);
                     node_.emplace(member.setup, Ports{threads_.ports(), *this, *disk_, verifier_});
                   });
    });
    return joined;
  }

  Result<> listen(const Config& config, const Member& member) {
    const auto tls = net::Tls::make({.identity = member.certificate});
    PLEDGER_TRY(tls);
    auto https = net::HttpServer::open(
        {.listen = config.client_listen,
         .tls = *tls,
         .threads = half_of(member.cores),
         .max_body_bytes = protocol::kMaxEnvelopeBytes},
        [this](const net::HttpRequest& request, const net::Responder& responder) {
          node_->handle(request,
                        [responder](net::HttpReply reply) { responder.send(std::move(reply)); });
        });
    PLEDGER_TRY(https);
    https_ = std::move(*https);
    return {};
  }

  void send(ValidatorId to, SharedBytes message) override {
    if (!mesh_->is_connected(to)) return;
    const net::Lane lane = lane_of(EpochLink::message_in(*message));
    mesh_->send(to, frame_of(std::move(message), mesh_->version_for(to)), lane);
  }
  bool reaches(ValidatorId peer) const override { return mesh_->version_for(peer) > 0; }
  bool is_up_to_date(ValidatorId peer) const override {
    return mesh_->version_for(peer) >= kLinkVersion;
  }
  size_t queued_bytes(ValidatorId peer) const override { return mesh_->queued_bytes(peer); }

  void follow(const ledger::SharedSet& validators) override {
    mesh_->set_peers(peers_of(*validators, config_.peers, self_),
                     ledger::encode_updates(validators->updates_from(0)));
    validators_ = validators;
    save();
  }

  void note_governors(const ledger::GovernorsHash& governors) override {
    grounds_.governors = governors;
    if (validators_->version() > 0) save();
  }

 private:
  // If no file is written, the ledger, the peers or `join` say the same at the next start.
  void save() {
    threads_.archive.run([this, validators = validators_, grounds = grounds_] {
      std::ignore = save_set_files(config_, *validators, grounds);
    });
  }

  const Config config_;
  const ValidatorId self_;
  ledger::SharedSet validators_;
  ledger::Grounds grounds_;
  std::unique_ptr<store::FileSystem> disk_;
  proof::MockVerifier verifier_;
  RealThreads threads_;
  std::unique_ptr<net::Mesh> mesh_;
  std::optional<Node> node_;
  std::unique_ptr<net::HttpServer> https_;
};

}  // namespace

Result<> init(const Config& config) {
  const auto member = load_member(config);
  PLEDGER_TRY(member);
  if (member->setup.self >= member->setup.validators->founders()) {
    return fail("not_a_founder", "a validator that joins has no first disk to make; just run it");
  }
  const auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  return init_storage(**disk, *member->setup.genesis, proof::MockVerifier());
}

Result<std::unique_ptr<Server>> Server::start(const Config& config) {
  const auto member = load_member(config);
  PLEDGER_TRY(member);
  const ledger::Charter& charter = member->setup.genesis->charter;
  auto disk = store::open_folder(config.data);
  PLEDGER_TRY(disk);
  // Another ledger's folder is a mistake to report at once, where a node would keep trying.
  store::WaryDisk wary(**disk);
  const auto identity = store::load_identity(wary, ledger::id_of(charter));
  if (!identity && identity.error().code != store::kDiskFull &&
      identity.error().code != store::kUnreadable) {
    return fail(identity.error());
  }
  PLEDGER_TRY(check_installed_act(member->setup, wary));
  leave_notes_for_audit(**disk, member->setup.self, config.client_listen);

  auto server = std::make_unique<RunningServer>(std::move(*disk), config, *member);
  PLEDGER_TRY(server->join(config, *member));
  PLEDGER_TRY(server->listen(config, *member));
  spdlog::info("validator {} of {} listens on {}", member->setup.self,
               member->setup.validators->members().size(), net::to_string(config.client_listen));
  return server;
}

}  // namespace pledger::validator
