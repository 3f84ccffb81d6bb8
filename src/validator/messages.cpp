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

Command decode_command(ByteView bytes) { return decode<Command>(bytes).value_or(OrderBodies{}); }

Command command_of(const order::Payload& payload) {
  const auto* command = std::get_if<order::Command>(&payload);
  return command != nullptr ? decode_command(command->bytes) : OrderBodies{};
}

std::vector<BodyId> bodies_of(Command command) {
  auto* bodies = std::get_if<OrderBodies>(&command);
  return bodies != nullptr ? std::move(bodies->ids) : std::vector<BodyId>{};
}

}  // namespace pledger::validator
