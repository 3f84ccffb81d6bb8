#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <mutex>

#include "net/http_server.h"
#include "relay/allowance.h"

namespace pledger::relay {

// Keeps one member from harming the others. Members are counted by the names in their certificates.
// The log names one only if it breaks a limit, since a record of who called when is what the relay
// exists to avoid. Any thread may use it.
class MemberLimits final : public net::Doorman {
 public:
  struct Options {
    uint32_t calls_per_second = 0;
    uint32_t feed_mib_per_second = 0;
    std::vector<std::string> hosts{};
    uint32_t members_in_a_host = 1;
  };

  MemberLimits(const Loop& clock, const Options& options) : clock_(clock), options_(options) {}

  bool admits_network(const std::string& network) override;
  std::shared_ptr<void> admit_client(const std::string& name, const std::string& network) override;
  bool admits_request(const std::string& name) override;

  // Only what is admitted counts, so a member that asks for too much still gets its share.
  bool admits_call(const std::string& name, uint32_t validator, size_t bytes);
  void on_invalid_call(const std::string& name, uint32_t validator);
  // Null if it is refused. The request counts as open for as long as the result lives.
  std::shared_ptr<void> admit_read(const std::string& name);
  void on_read(const std::string& name, size_t bytes);

 private:
  struct Member {
    Member(const Options& options, double weight);

    double weight;  // How many members it counts as.

    // Each open connection, or open request for the feed, holds a copy, so `use_count` counts them.
    std::shared_ptr<bool> connections = std::make_shared<bool>();
    std::shared_ptr<bool> open_reads = std::make_shared<bool>();
    Allowance handshakes;
    Allowance requests;
    Allowance calls;
    Allowance fetches;
    Allowance large_calls;
    Allowance reads;
    Allowance bytes_read;
    Allowance log_lines;
    // For each validator apart, so one that lies can turn a member away only from itself.
    std::map<uint32_t, Allowance> invalid_calls;
  };

  Member& find(const std::string& name);
  // Returns false, for the caller to pass on.
  bool report(const std::string& name, Member& member, std::string_view offence);

  const Loop& clock_;
  const Options options_;
  std::mutex mutex_;
  absl::node_hash_map<std::string, Member> members_;
  absl::node_hash_map<std::string, Allowance> wasted_handshakes_;  // By network.
  Instant next_sweep_;
};

}  // namespace pledger::relay
