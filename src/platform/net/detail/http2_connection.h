#pragma once

#include "base/alarm.h"
#include "net/detail/clients.h"
#include "net/detail/http2_wire.h"

namespace pledger::net {

class Http2Connection;

// One request, from when it is made until its callback runs.
struct Http2Call {
  ~Http2Call() {
    if (control) control->on_cancel = nullptr;
  }

  Headers head;
  SharedBytes body;
  bool repeatable = false;
  bool was_sent_before = false;
  bool is_overdue = false;
  HttpDone done;
  Timer timeout;
  SharedControl control;  // Or null.

  // Of the present attempt.
  Http2Connection* connection = nullptr;
  Http2Wire::StreamId stream = 0;
  HttpMessage response;
  size_t header_bytes = 0;
};
using OwnedCall = std::unique_ptr<Http2Call>;

// A client's HTTP/2 connection, which carries any number of requests at once.
class Http2Connection final : public Channel, Http2Wire::Observer {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // It must not call back into the connection.
    virtual void on_finished(OwnedCall call, Result<HttpResponse> outcome, bool may_resend) = 0;
    // One has no calls, and will take no more. The same holds.
    virtual void on_idle() = 0;
  };

  Http2Connection(EventLoop& loop, const HttpClientOptions& options, Owner& owner)
      : Channel(loop, options.tls, {kClientReadBytes, 0}),
        options_(options),
        owner_(owner),
        wire_(Http2Wire::End::client, *this, *this) {}

  void dial();
  bool takes_requests() const;
  bool has_calls() const { return !calls_.empty(); }

  void carry(OwnedCall call);
  void give_up(Http2Wire::StreamId id);
  void drop();  // Closes it, and drops its calls unanswered.

 private:
  using StreamId = Http2Wire::StreamId;

  void drop_if_idle();
  void await_sign_of_life();
  void on_connected() override { await_sign_of_life(); }
  void on_established() override;
  size_t on_data(ByteView bytes) override;
  void on_written() override { wire_.pump(); }

  void on_closed(const Error& reason) override;
  Http2Call* find(StreamId id);
  void on_header(StreamId id, std::string_view name, std::string_view value) override;
  void on_body(StreamId id, ByteView piece) override;
  void on_ended(StreamId id) override;
  void on_stream_closed(StreamId id, bool unseen) override;
  void cancel(StreamId id, std::string code, const std::string& why);
  void finish(StreamId id, Result<HttpResponse> outcome, bool may_resend);

  const HttpClientOptions& options_;
  Owner& owner_;
  Http2Wire wire_;
  std::map<StreamId, OwnedCall> calls_;
  Timer patience_;
  Alarm idleness_{loop(), [this] { drop_if_idle(); }};
  Instant used_at_;
  bool may_have_sent_ = false;
  bool has_answered_ = false;
};

}  // namespace pledger::net
