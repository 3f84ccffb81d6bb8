#include "validator/messages.h"

#include "base/codec.h"

namespace pledger::validator {

SharedBytes encode_message(const Message& message) {
  return net::share(encode_versioned(kWireVersion, message));
}

Result<Message> decode_message(ByteView bytes) {
  return decode_versioned<Message>(kWireVersion, bytes);
}

Bytes encode_command(const Command& command) { return encode(command); }

Command decode_command(ByteView bytes) {
  if (Result<Command> command = decode<Command>(bytes)) return std::move(*command);
  // In a log of version 1, bodies were ordered with no time.
  using Undated = std::variant<std::vector<BodyId>>;
  return OrderBodies{std::get<0>(decode<Undated>(bytes).value_or(Undated{}))};
}

Command command_of(const order::Payload& payload) {
  const auto* command = std::get_if<order::Command>(&payload);
  return command != nullptr ? decode_command(command->bytes) : OrderBodies{};
}

std::vector<BodyId> bodies_of(Command command) {
  auto* bodies = std::get_if<OrderBodies>(&command);
  return bodies != nullptr ? std::move(bodies->ids) : std::vector<BodyId>{};
}

}  // namespace pledger::validator
