// Makes any well-formed message, by reflection, so a new kind or field needs no code here.
#pragma once

#include "sim/dice.h"
#include "validator/messages.h"

namespace pledger::sim {

class Mutator {
 public:
  explicit Mutator(Dice& dice) : dice_(dice) {}

  // Numbers, hashes and signatures that were true somewhere else get past more checks.
  void learn(validator::Message message);

  // Each changes one part, at any depth.
  void mutate(validator::Message& message);
  void mutate(order::Payload& payload);
  // Lengthens one list until the message has about so many bytes. False if it has no such list.
  bool inflate(validator::Message& message, size_t bytes);

  validator::Message invent_message();
  validator::Command invent_command();

 private:
  template <class T>
  void collect(T& value);
  template <class T>
  void change(T& value);
  template <class List>
  void change_list(List& list);
  template <class T>
  void invent(T& value);
  template <class T>
  void change_flat(T& value);
  uint64_t number_near(uint64_t number);

  Dice& dice_;
  std::map<size_t, std::vector<Bytes>> seen_;  // By size.
};

}  // namespace pledger::sim
