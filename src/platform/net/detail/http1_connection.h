#pragma once

#include "net/detail/channel.h"
#include "net/detail/clients.h"
#include "net/detail/http1_wire.h"

namespace pledger::net {

// One request, from when it is made until its callback runs.
struct PendingRequest {
  std::string head;
  SharedBytes body;
  HttpParser::Expect expect = HttpParser::Expect::response;
  bool repeatable = false;
  bool sent = false;
  HttpDone done;
  Timer timeout;
};

// One pooled connection of an HttpClient. It carries one request at a time.
class Http1Connection final : public Channel {
 public:
  // Each call is the last thing that the session does, since the owner may not survive it.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_dialled(Http1Connection& session, Result<> outcome) = 0;
    // The session is closed unless it can carry another request.
    virtual void on_finished(Http1Connection& session, Result<HttpResponse> outcome) = 0;
  };

  Http1Connection(EventLoop& loop, const HttpClientOptions& options, Owner& owner);

  void dial();
  void carry(std::unique_ptr<PendingRequest> request);
  const PendingRequest* request() const { return request_.get(); }
  // If the reply is still due, the session waits a little longer for it, to be of use again.
  std::unique_ptr<PendingRequest> take_request();
  bool is_abandoned() const { return parser_ && !request_; }

  // It had been used before, and nothing of this reply came: the server closed it while it idled.
  bool was_stale() const { return answered_before_ && !reply_begun_; }
  Instant idle_since() const { return idle_since_; }

 private:
  void on_connected() override { begin_patience(); }
  void on_established() override;
  size_t on_data(ByteView bytes) override;
  void on_closed(const Error& reason) override;
  void begin_patience();

  const HttpClientOptions& options_;
  Owner& owner_;
  std::unique_ptr<PendingRequest> request_;
  std::unique_ptr<HttpParser> parser_;  // While a reply is due.
  Timer patience_;
  bool answered_before_ = false;
  bool reply_begun_ = false;
  Instant idle_since_;
};

}  // namespace pledger::net
