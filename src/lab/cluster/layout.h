// The folder of a test cluster, for which this one tool makes every key:
//
//   cluster.toml, genesis, charter, office.pem, seeds
//   validators/NN/   pledger validator run --config validators/NN/validator.toml
//   relays/NN/       pledger relay run --config relays/NN/relay.toml
//   archives/NN/     pledger archive run --config archives/NN/archive.toml
//   wallets/PARTY/   pledger wallet run --config wallets/PARTY/wallet.toml
//   wallets/PARTY@1/ and wallets/PARTY@2/, the other members if the wallet is a group
//   hosts/NN/        pledger host run --config hosts/NN/host.toml
//
// Each part's folder is complete and has no absolute path in it, so it can run on another machine.
#pragma once

#include "cluster/note_values.h"
#include "consortium/test_genesis.h"
#include "ledger/validator_set.h"
#include "net/address.h"
#include "net/ports.h"
#include "net/tls.h"
#include "store/coded/history_sizes.h"
#include "store/filler.h"

namespace pledger::cluster {

// A validator takes one port for its peers and the next for HTTPS.
inline constexpr unsigned kPortsOfValidator = 2;
// A relay takes one for members and then one for its metrics.
inline constexpr unsigned kPortsOfRelay = 2;
inline constexpr unsigned kPortsOfArchive = 2;  // Likewise.

// The filler that ages a ledger.
struct History {
  uint64_t notes = 0;
  bool owned = false;            // Whether the notes are the members' own: see owned_filler.h.
  double spread = kUsualSpread;  // Of their values, if so.
  uint64_t whole_mib = store::kWholeHistoryMib;  // Each validator's budget for whole seals.
  ledger::Format format = store::kFillerFormat;
};

struct Plan {
  consortium::TestConsortium consortium;
  uint32_t validators = 5;
  uint32_t relays = 2;
  uint32_t archives = 0;    // Each keeps its objects in a folder on this machine.
  uint32_t hosts = 0;       // Relays give a host's limits to the first so many of `host_name`.
  uint32_t relay_mbit = 0;  // Each one's `feed_mbit`.
  // If given, these replace the counts: each part's host and first port, at which it listens on
  // every interface. Otherwise parts listen on free ports of the loopback interface.
  std::vector<net::Address> validator_hosts;
  std::vector<net::Address> relay_hosts;
  bool hosts_share_machine = false;      // They are network namespaces, with one disk and CPU.
  std::string local_host = "127.0.0.1";  // Where the parts listen that are in neither list.

  std::optional<uint32_t> verifiers;  // By default two, or as many as a majority can muster.
  std::optional<uint16_t> old_disks;  // By default the largest minority.
  ledger::Format format = ledger::kCurrentFormat;
  History history;

  std::vector<std::string> wallets;  // The members that get a `pledger wallet` on this machine.
  std::vector<std::string> groups;   // Those of them whose wallet is a group of three.
  std::vector<std::string> hosted;   // The exporters that share a `pledger host`.
  bool is_host_in_group = false;
  bool hands_out_stores = false;  // To that group's other machines, which otherwise fetch them.
  uint32_t hosted_store_kib = 0;  // Of ballast in each hosted store.
  std::vector<net::Address> host_machines;  // As `relay_hosts`.
  uint32_t host_threads = 0;
  bool has_light_exporters = false;  // Whether the exporters among them read the light feed.
  uint32_t provers = 0;              // Of each of those wallets. 0 is one for each core.
  std::chrono::milliseconds proving_time{1000};
  bool has_fast_senders = false;  // Some member sends more calls than a relay allows by default.
};

enum class Kind : uint8_t { validator, relay, wallet, archive, host };
inline constexpr std::array kKinds{Kind::validator, Kind::relay, Kind::wallet, Kind::host,
                                   Kind::archive};
std::string_view to_string(Kind kind);

// The name on the certificate of a host that the benchmark runs.
inline std::string host_name(uint32_t index) { return "host-" + std::to_string(index); }

struct Addresses {
  std::vector<net::Address> validators;  // For HTTPS.
  std::vector<net::Address> relays;
  std::vector<net::Address> feed_relays;
  std::vector<std::string> wallet_names;  // A group's party is here once for each member.
  std::vector<net::Address> wallets;
  std::vector<net::Address> archives;
  std::vector<net::Address> hosts;        // The one host's machines.
  std::vector<std::string> hosted_names;  // Sorted.

  const std::vector<net::Address>& of(Kind kind) const;
};

// One process of a cluster. `index` is its place in Addresses.
struct Part {
  Kind kind = Kind::validator;
  uint32_t index = 0;
  auto operator<=>(const Part&) const = default;
};

// Any thread may use it. The free ports that `create` chose stay reserved while a copy lives.
class Layout {
 public:
  // The folder must be empty or absent. It starts nothing.
  static Result<Layout> create(const std::filesystem::path& folder, const Plan& plan);
  static Result<Layout> open(const std::filesystem::path& folder);

  const std::filesystem::path& folder() const { return folder_; }
  const ledger::Charter& charter() const { return charter_; }
  const ledger::SharedSet& validators() const { return validators_; }  // When it was opened.
  const Addresses& addresses() const { return addresses_; }

  std::vector<Part> parts() const;
  std::vector<Part> parts(Kind kind) const;
  std::vector<Part> wallets_of(const std::string& party) const;  // By id, if it has a group.
  bool is_hosted(const std::string& party) const;
  std::string name_of(Part part) const;  // Such as validators/03 or wallets/bank-01.
  std::filesystem::path folder_of(Part part) const { return folder_ / name_of(part); }
  std::filesystem::path config_of(Part part) const;
  std::filesystem::path log_of(Part part) const { return folder_of(part) / "log"; }
  std::filesystem::path wallet_folder(const std::string& member) const {
    return folder_ / wallet_path(member);
  }

  Result<std::vector<notes::Seed>> read_seeds() const;
  Result<ledger::Genesis> read_genesis() const;

  Result<net::Identity> read_office() const;  // The authority of relays and members.

  // Reaches the relays as this member, with a fresh certificate.
  Result<net::Tls> member_tls(const std::string& member) const { return office_->issue(member); }
  // Reaches validators directly.
  const net::Tls& validator_tls() const { return validator_tls_; }

 private:
  friend class Builder;
  Layout() = default;
  static std::string wallet_path(const std::string& member);

  std::filesystem::path folder_;
  ledger::Charter charter_;
  ledger::SharedSet validators_;
  Addresses addresses_;
  std::shared_ptr<net::ClientIssuer> office_;
  net::Tls validator_tls_;
  std::shared_ptr<net::ReservedPorts> ports_;
};

// A cluster's `seeds` file, by member id.
Result<std::vector<notes::Seed>> read_seeds(const std::filesystem::path& file);

}  // namespace pledger::cluster
