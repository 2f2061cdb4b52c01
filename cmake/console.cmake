# Bundles console/ and builds it into the program. Only Preact and uPlot come from npm; the tools are Debian's.
find_program(NPM npm REQUIRED)
find_program(ESBUILD esbuild REQUIRED)

set(console ${PROJECT_SOURCE_DIR}/console)
set(bundle ${PROJECT_BINARY_DIR}/console)
set(installed ${console}/node_modules/.package-lock.json)
file(GLOB_RECURSE console_sources CONFIGURE_DEPENDS ${console}/src/*)

add_custom_command(OUTPUT ${installed} DEPENDS ${console}/package-lock.json WORKING_DIRECTORY ${console}
  COMMAND ${NPM} ci --prefer-offline --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel=error)
add_custom_command(OUTPUT ${bundle}/console.js ${bundle}/console.css
  DEPENDS ${installed} ${console_sources} WORKING_DIRECTORY ${console}
  COMMAND ${ESBUILD} console=src/main.tsx --bundle --minify --format=esm --target=es2020 --log-level=warning
          --outdir=${bundle})

find_program(TSC tsc)
add_custom_target(console_types DEPENDS ${installed} COMMAND ${TSC} -p ${console})

embed_file(/ ${console}/index.html)
embed_file(/icon.svg ${console}/icon.svg)
embed_file(/console.js ${bundle}/console.js)
embed_file(/console.css ${bundle}/console.css)
