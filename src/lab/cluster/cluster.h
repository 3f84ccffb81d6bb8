#pragma once

#include "cluster/layout.h"
#include "status/survey.h"

namespace pledger::cluster {

struct RunOptions {
  // By default the `pledger` beside the running program, which suits tests too.
  std::filesystem::path program;
  // Otherwise the processes end with this object, or with this process if it dies first.
  bool detached = false;
  // If set, it gives the words that go before a part's command, such as to enter a namespace.
  std::function<std::vector<std::string>(Part)> prefix_of = {};
  uint32_t delay_provers = 0;  // If set, a host runs as the benchmark's, with so many of those.
};

// The processes of a layout on this machine, those that another process started included. Any
// thread may use it, but only one at a time for each part. A part's output goes to its `log`.
class Cluster {
 public:
  explicit Cluster(Layout layout, RunOptions options = {});
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  const Layout& layout() const { return layout_; }
  const std::filesystem::path& program() const { return options_.program; }

  // Starts every part that is not running, and waits until all are ready.
  Result<> start(std::chrono::seconds limit = std::chrono::minutes(10));
  // Asks every part to stop, and kills those that do not.
  void stop();

  Result<> start(Part part);  // Without waiting.
  // Fails at once, with the end of its log, if the process is gone.
  Result<> await_ready(Part part, std::chrono::seconds limit = std::chrono::minutes(2)) const;
  void stop(Part part);  // Like `kill`, it returns once the process is gone.
  void kill(Part part);
  void pause(Part part);  // Until it is resumed, stopped or killed.
  void resume(Part part);

  std::optional<int> pid_of(Part part) const;  // If it is running or paused.

  status::Survey survey() const;
  // Waits for a validator that leads and is ready.
  Result<Part> leader(std::chrono::seconds limit = std::chrono::seconds(30)) const;
  // The same for the members of a party's group.
  Result<Part> wallet_leader(const std::string& party,
                             std::chrono::seconds limit = std::chrono::seconds(30)) const;
  // The same for the host's machines, of which there may be only one.
  Result<Part> host_leader(std::chrono::seconds limit = std::chrono::seconds(30)) const;
  // Waits until a host's group could lose any machine.
  Result<> await_hosts_margin(std::chrono::seconds limit = std::chrono::minutes(15)) const;
  // Waits until the validators that answer have coded all history beyond their budget, hold their
  // shards and have dropped what they may. Fails if none of that advances for `patience`.
  Result<> await_coding(std::chrono::seconds patience = std::chrono::minutes(2)) const;
  // Waits until every validator serves light wallets all that has committed so far.
  Result<> await_light_feed(std::chrono::seconds limit = std::chrono::minutes(10)) const;

 private:
  Layout layout_;
  RunOptions options_;
};

}  // namespace pledger::cluster
