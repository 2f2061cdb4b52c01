# What `make install` installs, and the same as two Debian packages. Every path is relative, so any prefix will do.
set(documents share/doc/corvane)
set(units lib/systemd/system)

# The documents keep the tree's shape, so that their links still lead somewhere.
function(install_examples folder)
  install(DIRECTORY ${folder} DESTINATION share/corvane)
  file(CREATE_LINK ../../corvane/${folder} ${PROJECT_BINARY_DIR}/installed-${folder} SYMBOLIC)
  install(FILES ${PROJECT_BINARY_DIR}/installed-${folder} DESTINATION ${documents} RENAME ${folder})
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME rack)
install(TARGETS corvane-rack DESTINATION bin)
install(FILES deploy/60-corvane-ptp.rules DESTINATION lib/udev/rules.d)
install(FILES deploy/60-corvane.sysctl DESTINATION lib/sysctl.d RENAME 60-corvane.conf)
install(DIRECTORY deploy/ DESTINATION ${units} FILES_MATCHING PATTERN corvane-*.service PATTERN *.conf
  PATTERN corvane-switch.service EXCLUDE)
# The same units as templates, for a machine to which `corvane deploy` gives several nodes.
foreach(role device grandmaster controller switch)
  install(FILES deploy/corvane-${role}.service DESTINATION ${units} RENAME corvane-${role}@.service)
endforeach()
install(FILES README.md CHANGELOG.md CONTRIBUTING.md packages.txt DESTINATION ${documents})
install(DIRECTORY docs deploy DESTINATION ${documents})
install_examples(shows)

if(TARGET corvane)
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME lab)
  install(TARGETS corvane-lab DESTINATION bin)
  install(FILES deploy/corvane.service DESTINATION ${units})
  install(DIRECTORY journal DESTINATION ${documents})
  install_examples(scenarios)
endif()

install(SCRIPT cmake/unlink_absent.cmake ALL_COMPONENTS)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The corvane maintainers <corvane@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live audio and video over two networks, in step to the sample")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION sound)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_RACK_PACKAGE_NAME corvane)
set(CPACK_DEBIAN_RACK_DESCRIPTION "Devices, grandmasters and a controller with a web console.")
# Not even recommended, because Debian starts a server when it installs either of the first two.
set(CPACK_DEBIAN_RACK_PACKAGE_SUGGESTS "etcd-server, prometheus, jackd2, corvane-lab")

set(CPACK_DEBIAN_LAB_PACKAGE_NAME corvane-lab)
set(CPACK_DEBIAN_LAB_DESCRIPTION "A rig and a simulator in which to rehearse a show, and the checker of their evidence.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "corvane (= ${PROJECT_VERSION})")
set(CPACK_VERBATIM_VARIABLES ON)
include(CPack)
