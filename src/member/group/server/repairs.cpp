#include "group/server/repairs.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "crypto/random.h"

namespace pledger::group {

// The forwarder answers every call that it takes, with an error if need be.
class Repairs::Channel final : public service::Channel {
 public:
  Channel(Repairs& repairs, Task on_made) : repairs_(repairs), on_made_(std::move(on_made)) {}

  void send(net::HttpReply reply) override {
    reply.status == 200 ? repairs_.loop_.post(std::move(on_made_)) : repairs_.look_later();
  }
  void begin_stream(net::Headers) override {}
  void write(net::SharedBytes) override {}
  void end_stream(bool) override {}
  bool is_open() const override { return true; }

 private:
  Repairs& repairs_;
  Task on_made_;
};

Repairs::Repairs(Loop& loop, RepairFile file, Forwarder& forwarder, Links& links)
    : loop_(loop), file_(std::move(file)), forwarder_(forwarder), links_(links) {
  look_later();
}

void Repairs::look() {
  const auto waiting = file_.load();
  if (!waiting) complain(waiting.error());
  if (!waiting || !*waiting) return look_later();
  if ((*waiting)->is_restore) links_.spread(**waiting);
  send({.id = crypto::random<decltype(service::Repair::id)>()}, [this] { send_waiting(); });
}

void Repairs::send_waiting() {
  const auto waiting = file_.note_sending().and_then([this] { return file_.load(); });
  if (!waiting) complain(waiting.error());
  if (!waiting || !*waiting) return look_later();
  send(**waiting, [this, repair = **waiting] {
    look_later();
    if (const Result<> removed = file_.remove(repair); !removed) return complain(removed.error());
    spdlog::warn("the group has made the operator's change to its clerks or policy");
  });
}

void Repairs::send(const service::Repair& repair, Task on_made) {
  forwarder_.take({.method = kRepairMethod, .target = "/", .body = encode(repair)},
                  /*may_repeat=*/false, std::make_unique<Channel>(*this, std::move(on_made)));
}

void Repairs::look_later() {
  loop_.after(std::chrono::milliseconds(250), [this] { look(); });
}

void Repairs::complain(const Error& error) {
  if (std::exchange(complaint_, error.message) == error.message) return;
  spdlog::error("cannot handle the operator's change: {}", error.message);
}

}  // namespace pledger::group
