#include "wallet/link/confirm_loop.h"

namespace pledger::wallet {

ConfirmLoop::~ConfirmLoop() {
  if (cancel_) cancel_();
}

void ConfirmLoop::wake() {
  if (!std::exchange(is_awake_, true)) loop_.post(lifetime_.guard([this] { ask(); }));
}

void ConfirmLoop::ask() {
  const std::optional<protocol::Confirm> call = next_();
  is_awake_ = call.has_value();
  if (!call) return;
  const auto on_reply = [this](const protocol::Reply& reply) {
    const auto again = lifetime_.guard([this] { ask(); });
    const Duration pause = on_answer_(reply);
    pause > Duration{} ? loop_.after(pause, again) : loop_.post(again);
  };
  cancel_ = client_.canceller(client_.confirm(on_reply, *call));
}

}  // namespace pledger::wallet
