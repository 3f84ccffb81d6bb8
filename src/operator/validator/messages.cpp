#include "validator/messages.h"

#include "base/check.h"
#include "base/codec.h"
#include "ledger/system_fields.h"

namespace pledger::validator {

bool is_new_kind(const Message& message) {
  static const size_t kLastOld = Message(ContentCopy{}).index();
  static const size_t kLastOldOfOrder = order::Body(order::MandateWanted{}).index();
  const auto* inner = std::get_if<order::Message>(&message);
  return inner != nullptr ? inner->body.index() > kLastOldOfOrder : message.index() > kLastOld;
}

SharedBytes encode_message(const Message& message) {
  return net::share(encode_versioned(kWireVersion, message));
}

Result<Message> decode_message(ByteView bytes) {
  return decode_versioned<Message>(kWireVersion, bytes);
}

Bytes encode_command(const Command& command) { return encode(command); }

Result<Command> decode_command(ByteView bytes) {
  if (Result<Command> command = decode<Command>(bytes)) return command;
  // In a log of version 1, bodies were ordered with no time.
  using Undated = std::variant<std::vector<BodyId>>;
  if (Result<Undated> old = decode<Undated>(bytes)) return OrderBodies{std::get<0>(*old)};
  // In logs of versions 1 and 2, holders did not sign.
  struct Unsigned {
    uint64_t unix_time_ms = 0;
    ledger::CodedHistory coded;
  };
  if (auto old = decode<std::variant<OrderBodies, CloseSeal, SwitchFormat, Unsigned>>(bytes)) {
    return RecordSegment{std::get<Unsigned>(*old).unix_time_ms, std::get<Unsigned>(*old).coded};
  }
  return fail(ledger::kNeedsUpgrade,
              "the log has a command that this release does not know; install the newest release");
}

Command command_of(const order::Payload& payload) {
  const auto* command = std::get_if<order::Command>(&payload);
  if (command == nullptr) return OrderBodies{};
  Result<Command> decoded = decode_command(command->bytes);
  PLEDGER_CHECK(decoded.has_value());
  return std::move(*decoded);
}

uint64_t date_of(const Command& command) {
  return std::visit([](const auto& one) { return one.unix_time_ms; }, command);
}

std::vector<BodyId> bodies_of(Command command) {
  auto* bodies = std::get_if<OrderBodies>(&command);
  return bodies != nullptr ? std::move(bodies->ids) : std::vector<BodyId>{};
}

}  // namespace pledger::validator
