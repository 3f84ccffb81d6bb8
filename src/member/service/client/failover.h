// Calls to a wallet that may be a group, with an address for each member.
#pragma once

#include <deque>
#include <map>

#include "base/alarm.h"
#include "net/http_client.h"
#include "service/client/login.h"

namespace pledger::service {

// It keeps to one member until that one fails. A member that is paused, or whose machine has gone,
// closes no connection, so while calls are open it is asked several times a second whether it
// lives. A wallet that is in no group may be a member's image from before the forming, so it is
// called only if no member answers. With one address it is a plain HttpClient. Used from one loop.
class FailoverClient {
 public:
  // `options.server` is ignored.
  FailoverClient(net::EventLoop& loop, const Login& login, net::HttpClientOptions options);

  // A call goes on to the next member if it only reads, or surely had no effect. Otherwise it fails
  // as an HttpClient's does, and the caller's next call goes to the next member. A caller that will
  // not send it again gains nothing by haste, so an `only` try bears a much longer silence.
  enum class Try : uint8_t { one_of_many, only };
  void request(net::HttpRequest request, Duration timeout, net::HttpDone done,
               net::SharedControl control = nullptr, Try kind = Try::one_of_many);

 private:
  struct Member {
    std::unique_ptr<net::HttpClient> calls;
    std::unique_ptr<net::HttpClient> probes;  // Apart, so that none waits behind an upload.
  };
  struct Call {
    net::HttpRequest request;
    Duration timeout;
    net::HttpDone done;
    net::SharedControl control;
    bool is_only_try = false;
    size_t tries = 0;
    std::optional<size_t> sent_to;
  };

  struct Probe {
    size_t member = 0;
    Instant sent_at;
    uint64_t moved = 0;  // By that member's calls, until then.
    uint64_t calls_sent = 0;
    bool is_judged = false;
  };

  void send_waiting();
  void on_response(uint64_t id, Result<net::HttpResponse> response);
  void probe();
  void on_probed(const std::shared_ptr<Probe>& probe, const Result<net::HttpResponse>& response);
  void on_silence(size_t member, const Error& error);
  void leave(size_t member);

  Loop& loop_;
  std::vector<Member> members_;
  size_t current_ = 0;
  bool is_alive_ = false;  // The current member has answered a probe.
  bool is_probing_ = false;
  size_t silent_in_a_row_ = 0;
  std::map<uint64_t, Call> calls_;
  std::deque<uint64_t> waiting_;
  uint64_t next_id_ = 0;
  uint64_t calls_sent_ = 0;
  Duration patience_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
