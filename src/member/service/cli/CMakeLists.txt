find_package(CLI11 REQUIRED)

pledger_part(service_cli DEPS CLI11::CLI11 pledger_document pledger_service_client)
