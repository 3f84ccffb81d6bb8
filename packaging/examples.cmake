# Runs during installation, with `pledger` set to the built program.
set(folder $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/pledger)
file(MAKE_DIRECTORY ${folder})

function(write_example name)
  message(STATUS "Installing: ${folder}/${name}")
  execute_process(COMMAND ${pledger} ${ARGN} OUTPUT_FILE ${folder}/${name} COMMAND_ERROR_IS_FATAL ANY)
endfunction()

set(validators validators=a.example:7443,b.example:7443,c.example:7443)
write_example(validator.toml config validator peers=a.example:7400,b.example:7400,c.example:7400)
write_example(archive.toml config archive ${validators})
write_example(prover.toml config prover)
write_example(relay.toml config relay ${validators})
write_example(status.toml config status ${validators})
write_example(wallet.toml config wallet relays=relay-1.example:7500,relay-2.example:7500)
write_example(host.toml config host domain=wallets.example relays=relay-1.example:7500,relay-2.example:7500)
