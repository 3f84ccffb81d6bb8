#pragma once

#include "consortium/test_genesis.h"

namespace pledger::cluster {

// `banks` named bank-01 onwards, and `exporters` named exporter-0001 onwards, each of which has a
// limit of 1,000,000.00 from one bank and has drawn nothing.
consortium::TestConsortium sample_consortium(uint32_t banks, uint32_t exporters);

}  // namespace pledger::cluster
